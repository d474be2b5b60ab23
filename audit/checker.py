"""Checks a history against each promise. A call precedes another if it ended before the other started."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, replace

from .closure_checker import ClosureChecker
from .crew_checker import Cases, CrewChecker
from .history import Call, Entry, ExecutionCount, Fault, Fork, HealthCheck, Listing

COMMIT_DEADLINE_S = 60
MAX_EXECUTIONS_PER_JOB = 1.05
MAX_PRINTED_VIOLATIONS = 5
# Status 401 occurs when a node with a new disk has a new token.
ERROR_CODES = {
    401: {"unauthorized"},
    404: {"not_found"},
    409: {"spec_mismatch"},
    422: {"program_missing", "shared_missing"},
    429: {"overloaded"},
    503: {"no_majority", "shard_blocked", "not_member", "timeout", "disk_full", "output_unavailable", "payload_lost", "shutting_down"},
}
# A job's state never moves to a lower rank.
STATE_RANKS = {"not_found": 0, "saved": 1, "committed": 2}


class JobHistory:
    def __init__(self, calls: list[Call]) -> None:
        self.job_id = calls[0].job_id
        self.calls = sorted(calls, key=lambda call: call.end)
        self.submissions = [call for call in self.calls if call.operation == "put"]
        self.acknowledgements = [call for call in self.calls if call.spec or call.result]
        self.commits = [call for call in self.calls if call.result]
        self.submit_time = min((call.start for call in self.submissions), default=math.inf)
        self.save_time = self.acknowledgements[0].end if self.acknowledgements else math.inf
        self.commit_time = self.commits[0].end if self.commits else math.inf
        self.was_blocked = any(call.error_code == "shard_blocked" for call in self.calls)


def describe_call(call: Call) -> str:
    return f"{call.operation} {call.job_id!r} at {call.endpoint} [{call.start:.3f}, {call.end:.3f}] gave {call.status}"


def get_state_rank(call: Call) -> int | None:
    """Return the rank of the state that call reported, or None if it reported no state."""
    state = "committed" if call.result else "saved" if call.spec else "not_found" if call.status == 404 else ""
    return STATE_RANKS.get(call.described_state or state)


def remove_answer(call: Call) -> Call:
    return Call(
        call.operation, call.job_id, call.endpoint, call.start, call.end,
        submitted_spec=call.submitted_spec, expected_result=call.expected_result, submitted_file=call.submitted_file,
    )  # fmt: skip


class Checker:
    def __init__(self, entries: list[Entry]) -> None:
        self.entries = entries
        self.crews = CrewChecker(entries)
        self.closures = ClosureChecker(entries, self.crews)
        self.forks = [entry for entry in entries if isinstance(entry, Fork)]
        self.all_calls = [entry for entry in entries if isinstance(entry, Call)]
        self.void_calls = [call for call in self.all_calls if self.is_void(call)]
        # A void answer can end a client's polling, and a void submission may still reach the larger side.
        unpolled_ids = {call.job_id for call in self.void_calls if call.result}
        self.calls = [
            remove_answer(call) if self.is_void(call) else replace(call, is_poll=False) if call.job_id in unpolled_ids else call for call in self.all_calls
        ]
        self.faults = sorted((entry for entry in entries if isinstance(entry, Fault)), key=lambda fault: fault.start)
        calls_by_id: dict[str, list[Call]] = defaultdict(list)
        for call in self.calls:
            calls_by_id[call.job_id].append(call)
        self.jobs = [JobHistory(calls) for calls in calls_by_id.values()]
        self.saved_jobs = [job for job in self.jobs if job.acknowledgements]

    def is_void(self, call: Call) -> bool:
        return any(fork.includes_answer(call.endpoint, call.start, call.end) for fork in self.forks)

    def check_receipts(self) -> Cases:
        for call in self.all_calls:
            if call.group or call.stored_by or (call.operation == "put" and call.status == 202):
                holders, group = set(call.stored_by), set(call.group)
                is_valid = holders <= group and 2 * len(holders) > len(call.group)
                yield None if is_valid else f"{describe_call(call)}, stored by {call.stored_by} of {call.group}"

    def check_durability(self) -> Cases:
        for job in self.saved_jobs:
            if any(call.is_final for call in job.commits):
                yield None
            else:
                yield f"no final read has the outcome; last: {describe_call(job.calls[-1])} {job.calls[-1].error_message}"

    def check_no_false_not_found(self) -> Cases:
        for job in self.saved_jobs:
            for call in job.calls:
                if call.start > job.save_time and call.status:
                    yield f"{describe_call(call)} after {describe_call(job.acknowledgements[0])}" if call.status == 404 else None

    def check_no_lost_payload(self) -> Cases:
        """Check each answer, because a resubmission can restore a lost payload before the final reads."""
        disconnections = [fault for fault in self.faults if fault.kind == "outage" or fault.kind.endswith("partition")]
        for job in self.saved_jobs:
            for call in job.calls:
                is_connected = not any(fault.start < call.end and call.start < fault.end for fault in disconnections)
                if call.start > job.save_time and call.status and is_connected:
                    yield f"{describe_call(call)} {call.error_message}" if call.error_code == "payload_lost" else None

    def check_no_false_pending(self) -> Cases:
        for job in self.saved_jobs:
            for call in job.acknowledgements:
                if call.start > job.commit_time:
                    yield None if call.result else f"{describe_call(call)} without an outcome after {describe_call(job.commits[0])}"

    def check_single_outcome(self) -> Cases:
        for job in self.saved_jobs:
            if len(job.commits) > 1:
                results = {call.result for call in job.commits}
                outcomes = {call.outcome_sha256: call.execution_id for call in job.commits if call.outcome_sha256}
                yield None if len(results) == 1 and len(outcomes) <= 1 else f"{job.job_id!r} has {results}, {outcomes}"

    def check_results(self) -> Cases:
        for job in self.saved_jobs:
            expected_results = {call.submitted_spec: call.expected_result for call in job.submissions}
            job_spec = next((call.spec for call in job.acknowledgements if call.spec), "")
            for call in job.commits:
                expected = [expected_results.get(job_spec)] if job_spec else list(expected_results.values())
                yield None if call.result in expected else f"{describe_call(call)} with {call.result}, expected {expected}"

    def check_execution_ids(self) -> Cases:
        job_ids: dict[str, str] = {}
        for job in self.saved_jobs:
            for execution_id in {call.execution_id for call in job.commits if call.outcome_sha256}:
                other_id = job_ids.setdefault(execution_id, job.job_id)
                yield None if other_id == job.job_id else f"{job.job_id!r} and {other_id!r} share {execution_id!r}"

    def check_single_spec(self) -> Cases:
        for job in self.saved_jobs:
            specs = {call.spec for call in job.acknowledgements if call.spec}
            yield None if len(specs) <= 1 else f"{job.job_id!r} has the specs {specs}"

    def check_resubmissions(self) -> Cases:
        for call in self.calls:
            if call.operation == "put" and call.spec:
                is_valid = (call.status == 409) == (call.spec != call.submitted_spec)
                yield None if is_valid else f"{describe_call(call)} with {call.spec} for {call.submitted_spec}"

    def check_no_invented_jobs(self) -> Cases:
        for job in self.jobs:
            invented = [
                call for call in job.acknowledgements if not any(put.start < call.end and call.spec in ("", put.submitted_spec) for put in job.submissions)
            ]
            yield f"{describe_call(invented[0])} before any such submission" if invented else None

    def check_senders(self) -> Cases:
        for job in self.saved_jobs:
            origins = {call.origin: call for call in job.commits if call.origin}
            submissions = {(put.submitted_spec, put.submitted_file) for put in job.submissions}
            if origins:
                is_valid = len(origins) == 1 and all((call.spec, call.origin_file) in submissions for call in origins.values())
                yield None if is_valid else f"{job.job_id!r} has the origins {list(origins)}; expected one, of a submission with its spec"

    def check_shared_files(self) -> Cases:
        yield from self.crews.check_shared_files()
        yield from self.crews.check_overwrites()
        yield from (f"{describe_call(call)} {call.error_message}" for call in self.calls if call.error_code == "shared_missing")

    def get_commit_deadline(self, job: JobHistory) -> float:
        """Return the end of the first 60 s after the save in which a majority, with the job's shard, was available."""
        start = job.save_time
        for fault in self.faults:
            stops_job = fault.kind == "outage" or (job.was_blocked and fault.kind.endswith(("partition", "absence")))
            if stops_job and fault.start < start + COMMIT_DEADLINE_S:
                start = max(start, fault.end)
        return start + COMMIT_DEADLINE_S

    def check_commit_deadline(self) -> Cases:
        for job in self.saved_jobs:
            if job.commit_time == job.save_time:
                continue
            deadline = self.get_commit_deadline(job)
            # A late first read proves nothing unless it is pending. A job that was polled must be seen in time.
            was_polled = any(call.is_poll for call in job.calls)
            is_pending = any(call.start > deadline and not call.result for call in job.acknowledgements)
            is_late = job.commit_time > deadline and (was_polled or is_pending or not job.commits)
            yield f"{job.job_id!r} saved at {job.save_time:.3f}, seen committed at {job.commit_time:.3f}" if is_late else None

    def check_minority(self) -> Cases:
        for fault in self.faults:
            if not fault.kind.endswith("partition"):
                continue
            minority = set(fault.endpoints)
            for job in self.jobs:
                calls = [call for call in job.calls if fault.start < call.end < fault.end]
                sides = {call.endpoint in minority for call in job.submissions if call.start < fault.end}
                if fault.kind == "one-way-partition" and False in sides:
                    continue  # The minority receives the majority's commits, and may serve them.
                for call in calls:
                    # A run of cpu_ms cannot have ended before this time, so its commit was not under way.
                    is_after_cut = job.submit_time + call.cpu_ms / 1000 > fault.start
                    is_isolated = sides == {True} and job.submit_time > fault.start
                    if fault.kind == "one-way-partition":
                        is_case = is_isolated
                    elif fault.kind == "send-only-partition":
                        # The majority receives the minority's jobs, and may commit them.
                        is_case = call.endpoint in minority and is_after_cut
                    else:
                        is_case = is_isolated or (call.endpoint in minority and is_after_cut)
                    if is_case:
                        yield f"{describe_call(call)} after the cut at {fault.start:.3f}" if get_state_rank(call) else None

    def check_majority(self) -> Cases:
        for fault in self.faults:
            if fault.kind == "majority":
                deadline, endpoints = min(fault.end, fault.start + COMMIT_DEADLINE_S), set(fault.endpoints)
                new_commits = (call for job in self.saved_jobs if job.submit_time > fault.start for call in job.commits)
                has_commit = any(call.end <= deadline and call.endpoint in endpoints for call in new_commits)
                yield None if has_commit else f"{len(endpoints)} connected nodes committed no new job after {fault.start:.3f}"

    def check_fork_reports(self) -> Cases:
        for fork in self.forks:
            for endpoint in fork.endpoints:
                has_report = endpoint in fork.reporting_endpoints and endpoint in fork.listed_ids
                yield None if has_report else f"{endpoint} of the smaller side has no report or has not rejoined at {fork.end:.3f}"
            has_report = any(endpoint not in fork.endpoints for endpoint in fork.reporting_endpoints)
            yield None if has_report else f"the larger side has no report at {fork.end:.3f}"
            stopped = sorted(fork.listed_ids.keys() - fork.endpoints)
            yield f"{stopped} of the larger side gave up their history" if stopped else None

    def check_fork_lists(self) -> Cases:
        """Require the same answer as each void acknowledgement from the merged mesh, or another one and the ID in a list."""
        answers: dict[str, set[str]] = defaultdict(set)
        for call in self.calls:
            answers[call.job_id].update((call.spec, call.result, call.outcome_sha256))
        for fork in self.forks:
            listed_ids = {job_id for job_ids in fork.listed_ids.values() for job_id in job_ids}
            for call in self.void_calls:
                if (call.spec or call.result) and fork.includes_answer(call.endpoint, call.start, call.end):
                    is_shared = {call.spec, call.result, call.outcome_sha256} - {""} <= answers[call.job_id]
                    is_conflict = call.job_id in listed_ids and any(answers[call.job_id])
                    yield None if is_shared or is_conflict else f"{describe_call(call)}, which is neither kept nor a listed conflict"

    def check_fork_reads(self) -> Cases:
        """Require that no job with a void acknowledgement reads as not found once its history has stopped."""
        for fork in self.forks:
            saved_ids = {call.job_id for call in self.void_calls if (call.spec or call.result) and fork.includes_answer(call.endpoint, call.start, call.end)}
            for call in self.calls:
                if call.job_id in saved_ids and call.start >= (fork.move_time or fork.end):
                    yield f"{describe_call(call)} after the sides had met" if call.status == 404 else None

    def check_execution_count(self) -> Cases:
        for entry in self.entries:
            if isinstance(entry, ExecutionCount) and entry.job_count:
                yield None if entry.execution_count <= MAX_EXECUTIONS_PER_JOB * entry.job_count else str(entry)

    def check_listings(self) -> Cases:
        for entry in self.entries:
            if isinstance(entry, Listing) and not any(
                fork.includes_answer(endpoint, entry.start, entry.end) for fork in self.forks for endpoint in entry.endpoints
            ):
                counts = Counter(entry.job_ids)
                saved_ids = {job.job_id for job in self.saved_jobs if job.save_time < entry.start}
                for job_id in sorted(counts.keys() | saved_ids):
                    is_valid = counts[job_id] == job_id.startswith(entry.prefix)
                    yield None if is_valid else f"the listing at {entry.start:.3f} has {job_id!r} {counts[job_id]} times"

    def check_descriptions(self) -> Cases:
        for job in self.jobs:
            reports = [(call, rank) for call in job.calls if (rank := get_state_rank(call)) is not None]
            for call, rank in reports:
                if call.operation != "description":
                    continue
                conflicts = [
                    describe_call(other)
                    for other, other_rank in reports
                    if (other.end < call.start and other_rank > rank) or (call.end < other.start and other_rank < rank)
                ]
                if rank and call.end < job.submit_time:
                    conflicts.append("the job was not yet submitted")
                yield f"{describe_call(call)} with state {call.described_state}, but {conflicts[0]}" if conflicts else None

    def check_format(self) -> Cases:
        for call in self.all_calls:
            if call.status:
                is_documented = call.status in (200, 202) or call.error_code in ERROR_CODES.get(call.status, ())
                details = f"{call.error_code} {call.error_message} {call.format_error}"
                yield None if is_documented and not call.format_error else f"{describe_call(call)} {details}"

    def check_health(self) -> Cases:
        for entry in self.entries:
            if isinstance(entry, HealthCheck):
                yield f"{entry.subject} at {entry.time:.3f}: {entry.problem}" if entry.problem else None

    def summarize(self) -> str:
        answers = Counter(call.error_code or str(call.status or "none") for call in self.all_calls if call.operation != "list")
        polled_jobs = [job for job in self.saved_jobs if job.commits and any(call.is_poll for call in job.calls)]
        lines = [
            f"{answers.total()} requests, {len(self.jobs)} IDs, {len(self.saved_jobs)} saved jobs",
            f"answers: {dict(answers.most_common())}",
            f"answered in a job stream: {sum(call.is_streamed and call.status > 0 for call in self.all_calls)}",
            f"faults: {dict(Counter(fault.kind for fault in self.faults))}",
            f"complete listings: {sum(isinstance(entry, Listing) for entry in self.entries)}",
            f"sheets: {dict(Counter(call.state or str(call.status or 'none') for calls in self.crews.calls_by_site.values() for call in calls))}",
            f"sums: {len(self.crews.sums)}, {sum(total.has_all_shards for total in self.crews.sums)} with all shards",
            f"routes: {len(self.closures.routes)}, past {len(self.closures.calls_by_cell)} reported cells",
            f"longest time from save to commit: {max((job.commit_time - job.save_time for job in polled_jobs), default=0):.1f} s",
            f"saved jobs that met a blocked shard, the exception to P4: {sum(job.was_blocked for job in self.saved_jobs)}",
        ]
        for fault in self.faults:
            if fault.kind.endswith("partition"):
                count = sum(fault.start < job.submit_time and job.commit_time < fault.end for job in self.saved_jobs)
                lines.append(f"{fault.kind} of {fault.end - fault.start:.0f} s: {count} new jobs committed meanwhile")
            if fault.kind == "majority":
                lines.append(f"majority of {len(fault.endpoints)} nodes: waited {fault.end - fault.start:.1f} s for a new commit")
        for fork in self.forks:
            calls = [call for call in self.void_calls if fork.includes_answer(call.endpoint, call.start, call.end)]
            lines.append(
                f"fork of {len(fork.endpoints)} nodes, the exception to P1 to P3: {len(calls)} void answers, "
                f"{sum(bool(call.result) for call in calls)} with an outcome"
            )
        lines += [
            f"without faults: {entry.execution_count} executions of {entry.job_count} jobs" for entry in self.entries if isinstance(entry, ExecutionCount)
        ]
        return "\n".join(lines)


CHECKS: dict[str, Callable[[Checker], Cases]] = {
    "P1 receipt": Checker.check_receipts,
    "P1 durability": Checker.check_durability,
    "P1 not-found": Checker.check_no_false_not_found,
    "P1 payload": Checker.check_no_lost_payload,
    "P2 outcome": Checker.check_single_outcome,
    "P2 pending": Checker.check_no_false_pending,
    "P2 result": Checker.check_results,
    "P2 execution-id": Checker.check_execution_ids,
    "P3 spec": Checker.check_single_spec,
    "P3 resubmission": Checker.check_resubmissions,
    "P4 deadline": Checker.check_commit_deadline,
    "P4 minority": Checker.check_minority,
    "P4 majority": Checker.check_majority,
    "P5 executions": Checker.check_execution_count,
    "fork report": Checker.check_fork_reports,
    "fork read": Checker.check_fork_reads,
    "fork list": Checker.check_fork_lists,
    "origin": Checker.check_no_invented_jobs,
    "sender": Checker.check_senders,
    "shared files": Checker.check_shared_files,
    "closures": lambda checker: checker.closures.check_routes(),
    "sum totals": lambda checker: checker.crews.check_sums(),
    "sum outbox": lambda checker: checker.crews.check_outboxes(),
    "sum questions": lambda checker: checker.crews.check_questions(),
    "sum unreachable": lambda checker: checker.crews.check_unreachable_devices(),
    "crew minority": lambda checker: checker.crews.check_minority(),
    "listing": Checker.check_listings,
    "description": Checker.check_descriptions,
    "format": Checker.check_format,
    "health": Checker.check_health,
}


@dataclass(frozen=True)
class Verdict:
    name: str
    case_count: int
    violations: list[str]

    def __str__(self) -> str:
        state = "VIOLATED" if self.violations else "held" if self.case_count else "untested"
        heading = f"{self.name:16} {state:9} {len(self.violations)} of {self.case_count} cases failed"
        return "\n    ".join([heading, *self.violations[:MAX_PRINTED_VIOLATIONS]])


def run_checks(checker: Checker) -> list[Verdict]:
    results = {name: list(check(checker)) for name, check in CHECKS.items()}
    return [Verdict(name, len(cases), [case for case in cases if case]) for name, cases in results.items()]
