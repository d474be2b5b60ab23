"""Checks the sheets, sums and published files of a history."""

import math
from collections import defaultdict
from collections.abc import Iterator

from .history import ClosureCall, Entry, Fault, Fork, RouteCall, SharedAccess, SheetCall, SumCall

# A check yields one item per case: None if the promise held, or a description of the violation.
Cases = Iterator[str | None]
OUTBOX_DEADLINE_S = 60
# The mesh notices an unreachable device after about 6 s.
UNREACHABLE_DEADLINE_S = 20


def list_allowed_totals(calls: list[SheetCall], total: SumCall, effective: list[SheetCall]) -> set[int]:
    """Return the totals that a site may have, given its calls and those that took effect before the sum."""
    started = [call for call in calls if call.start < total.end]
    sent = {call.quantity for call in started}
    required = {call.quantity for call in effective if call.state != "withdrawn"}
    if any(call.role == "withdrawal" for call in started):
        return {0} if any(call.state == "withdrawn" for call in effective) else sent | {0}
    if calls[0].role == "delivery":
        optional = sent - required
        return {sum(required) + quantity for quantity in (0, *optional, sum(optional))}
    corrections = {call.quantity for call in started if call.role in ("correction", "replacement")}
    if not required:
        return sent | {0}
    if len(corrections) > 1:
        return corrections
    return (required & corrections) or (required | corrections)


class CrewChecker:
    def __init__(self, entries: list[Entry]) -> None:
        self.forks = [entry for entry in entries if isinstance(entry, Fork)]
        faults = (entry for entry in entries if isinstance(entry, Fault) and entry.kind not in ("stall", "majority"))
        self.faults = sorted(faults, key=lambda fault: fault.start)
        self.partitions = [fault for fault in self.faults if fault.kind.endswith("partition")]
        self.sums = [entry for entry in entries if isinstance(entry, SumCall)]
        self.accesses = [entry for entry in entries if isinstance(entry, SharedAccess)]
        self.calls_by_site: dict[str, list[SheetCall]] = defaultdict(list)
        for entry in entries:
            if isinstance(entry, SheetCall):
                self.calls_by_site[entry.site].append(entry)

    def find_fork(self, call: SheetCall | SumCall | SharedAccess | ClosureCall | RouteCall) -> Fork | None:
        return next((fork for fork in self.forks if fork.includes_answer(call.endpoint, call.start, call.end)), None)

    def get_effect_time(self, call: SheetCall) -> float:
        """Return from when the answer holds for the whole mesh, or infinity if it promises nothing."""
        fork = self.find_fork(call)
        # Both sides of a fork may have appended to a sheet's decisions, and then the larger side's entry counts.
        if call.state not in ("counted", "withdrawn") or (fork and (call.role == "replacement" or call.state == "withdrawn")):
            return math.inf
        return max(call.end, fork.end) if fork else call.end

    def get_delivery_deadline(self, call: SheetCall | ClosureCall) -> float:
        """Return the end of the first 60 s in which the outbox could reach a majority, or infinity if its disk was replaced sooner."""
        start = call.end
        for fault in self.faults:
            if (fault.kind == "outage" or call.endpoint in fault.endpoints) and fault.start < start + OUTBOX_DEADLINE_S:
                if fault.kind == "disk-replaced" and fault.end > call.start:
                    return math.inf
                start = max(start, fault.end)
        return start + OUTBOX_DEADLINE_S

    def check_sums(self) -> Cases:
        effect_times = {id(call): self.get_effect_time(call) for calls in self.calls_by_site.values() for call in calls}
        for total in self.sums:
            is_binding = total.has_all_shards and not self.find_fork(total)
            for site in self.calls_by_site.keys() | total.totals.keys():
                calls = self.calls_by_site.get(site)
                if not calls:
                    yield f"the sum at {total.start:.3f} has {site}, which nobody sent"
                elif min(call.start for call in calls) < total.end:
                    # A sum that asks a question about a site is incomplete, and says that it may lack that site.
                    is_settled = is_binding and site not in total.undecided_sites
                    effective = [call for call in calls if is_settled and effect_times[id(call)] < total.start]
                    actual, allowed = total.totals.get(site, 0), list_allowed_totals(calls, total, effective)
                    yield None if actual in allowed else f"the sum at {total.endpoint}, {total.start:.3f} has {actual} for {site}; expected one of {allowed}"
        if self.calls_by_site:
            yield None if any(total.is_final and total.has_all_shards for total in self.sums) else "no final sum has all shards"

    def check_outboxes(self) -> Cases:
        for site, calls in self.calls_by_site.items():
            for call in calls:
                if call.state != "queued" or call.role not in ("count", "delivery") or any(other.role == "withdrawal" for other in calls):
                    continue
                deadline = self.get_delivery_deadline(call)
                for total in self.sums:
                    if deadline < total.start and total.has_all_shards and not self.find_fork(total) and site not in total.undecided_sites:
                        has_sheet = total.totals.get(site, 0) in list_allowed_totals(calls, total, [call])
                        yield None if has_sheet else f"the sum at {total.endpoint}, {total.start:.3f} lacks {call}"

    def check_questions(self) -> Cases:
        """Only rivals with no answer or opposite ones may leave a question, or a correction that failed and was not repeated to its end."""
        for total in self.sums:
            if total.is_final and total.has_all_shards:
                for site, calls in self.calls_by_site.items():
                    states = {call.state for call in calls if call.role == "correction"}
                    has_one_count = calls[0].role == "count" and (not states or "counted" in states)
                    replacements = [call for call in calls if call.role == "replacement"]
                    is_answered = len({call.quantity for call in replacements}) == 1 and any(call.state == "counted" for call in replacements)
                    if (has_one_count or is_answered or calls[0].role == "delivery") and not any(map(self.find_fork, calls)):
                        yield f"the final sum has an undecided sheet of {site}, which has no rival" if site in total.undecided_sites else None

    def check_unreachable_devices(self) -> Cases:
        """A sum must not look complete while devices are cut off, or while it lacks a sheet that is in an outbox."""
        queued = [call for calls in self.calls_by_site.values() for call in calls if call.state == "queued" and call.role == "count"]
        replacements = [fault for fault in self.faults if fault.kind == "disk-replaced"]
        for total in self.sums:
            for call in queued if total.has_all_shards and not total.has_outbox_warning and not self.find_fork(total) else []:
                is_erased = any(call.endpoint in fault.endpoints and call.start < fault.end < total.end for fault in replacements)
                is_withdrawn = any(other.role == "withdrawal" for other in self.calls_by_site[call.site])
                if call.end + UNREACHABLE_DEADLINE_S < total.start and not is_erased and not is_withdrawn:
                    has_site = call.site in total.totals or call.site in total.undecided_sites
                    yield None if has_site else f"the sum at {total.endpoint}, {total.start:.3f} has no warning, and lacks {call}"
        for fault in self.partitions:
            for total in self.sums:
                if total.has_all_shards and fault.start + UNREACHABLE_DEADLINE_S < total.start and total.end < fault.end:
                    yield None if total.has_outbox_warning else f"the sum at {total.endpoint}, {total.start:.3f} reports no unreachable device"

    def check_minority(self) -> Cases:
        for fault in self.partitions:
            minority = set(fault.endpoints)
            for calls in self.calls_by_site.values():
                is_new = min(call.start for call in calls) > fault.start
                if is_new and (fault.kind != "one-way-partition" or all(call.endpoint in minority for call in calls)):
                    for call in calls:
                        if call.endpoint in minority and call.end < fault.end:
                            yield f"{call} after the cut at {fault.start:.3f}" if call.state == "counted" else None
            for access in self.accesses:
                if access.endpoint in minority and fault.start < access.start and access.end < fault.end:
                    yield f"{access} after the cut at {fault.start:.3f}" if access.status in (200, 202) else None

    def check_overwrites(self) -> Cases:
        """Until the first fork, a publication's sender has seen the version before it."""
        fork_time = min((fork.start for fork in self.forks), default=math.inf)
        publications = {(access.name, access.version): access for access in self.accesses if access.version and access.end < fork_time}
        for (name, version), access in publications.items():
            if previous := publications.get((name, version - 1)):
                yield None if previous.digest in access.seen_digests else f"{access} has overwritten {previous}"

    def check_shared_files(self) -> Cases:
        """A merge of two histories may replace a name's versions, so their order is checked only until the first fork."""
        fork_time = min((fork.start for fork in self.forks), default=math.inf)
        publications = [access for access in self.accesses if access.operation == "publish"]
        by_digest = {access.digest: access for access in publications}
        versions: dict[tuple[str, int], str] = {}
        for access in self.accesses:
            if access.error_code == "shared_missing" and not self.find_fork(access):
                yield f"{access} lacks a published name"
            if access.status not in (200, 202):
                continue
            source = by_digest.get(access.digest)
            if not access.is_correct or not source or source.name != access.name or source.start > access.end:
                yield f"{access} has content that was not published under that name, or a wrong result"
            elif source.version and access.end < fork_time:
                latest = max((other.version for other in publications if other.name == access.name and other.end < access.start), default=0)
                is_valid = source.version >= latest and versions.setdefault((source.name, source.version), source.digest) == source.digest
                yield None if is_valid else f"{access} has version {source.version}, which is reused or older than {latest}"
