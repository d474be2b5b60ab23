"""Compares the answers of an upgraded mesh with the record of its earlier release."""

import json
import random
from collections import Counter
from pathlib import Path

from .. import guest
from ..replies import JSONObject
from .devices import Device, Mesh, map_concurrently, wait_until
from .record import REFERENCE_RELEASE, RELEASES, Record
from .workload import SUM_EXIT_CODES, UNDATED_PREFIX, create_echo_input, format_sheet


def list_totals(total: JSONObject) -> list[tuple[str, ...]]:
    return sorted((row["site"], row["item"], row["quantity"], row["unit"]) for row in total["sites"])


def count_open_sheets(total: JSONObject) -> dict[str, int]:
    return Counter(sheet["state"] for sheet in total["sheets"] if sheet["state"] in ("undecided", "rejected", "pending", "queued"))


def list_silent_sites(total: JSONObject) -> list[str]:
    return sorted(report["site"] for report in total.get("site_reports", []) if report["state"] == "silent")


class Checker:
    def __init__(self, mesh: Mesh, record: Record) -> None:
        self.mesh, self.record, self.release = mesh, record, RELEASES[record.release]
        self.program = mesh.write_file("guest.wasm", guest.MODULE)
        self.stage = ""
        self.case_count = 0
        self.violations: list[str] = []

    def check_equal(self, subject: str, actual: object, expected: object) -> None:
        self.case_count += 1
        if actual != expected:
            self.violations.append(f"{self.stage}: {subject} is {actual}; expected {expected}")

    def check_identities(self, devices: list[Device]) -> None:
        for device in devices:
            status, name = device.get_status(), device.directory.name
            self.check_equal(f"the ID of {name}", status["device_id"], self.record.device_ids[name])
            self.check_equal(f"has_fork of {name}", status["has_fork"], False)
            set_aside = [path.name for pattern in ("damaged-*", "forked-*", "superseded/*") for path in device.directory.glob(pattern)]
            self.check_equal(f"the data that {name} has set aside", set_aside, [])

    def check_committed_job(self, device: Device, job_id: str) -> None:
        expected = self.record.committed_jobs[job_id]
        job = device.run_command("get", job_id, "--json", expected_codes=[0, 3, 4, 5]).decode_json()
        self.check_equal(f"the outcome of {job_id}", json.dumps(job.get("outcome")), json.dumps(expected["outcome"]))
        self.check_equal(f"the spec of {job_id}", job.get("spec"), expected["spec"])
        if "origin" in expected:
            self.check_equal(f"the origin of {job_id}", job.get("origin"), expected["origin"])
        output = device.run_command("get", job_id, expected_codes=[0, 3, 4, 5]).stdout
        self.check_equal(f"the output of {job_id}", guest.compute_sha256(output), expected["outcome"]["output_sha256"])

    def check_committed_jobs(self, devices: list[Device]) -> None:
        map_concurrently(lambda job_id: self.check_committed_job(random.choice(devices), job_id), self.record.committed_jobs)

    def check_listing(self, device: Device) -> None:
        lines = device.run_command("list", "--json", expected_codes=[0]).stdout.splitlines()
        counts = Counter(json.loads(line)["id"] for line in lines)
        self.check_equal("the jobs that are not listed once", [job_id for job_id in self.record.committed_jobs if counts[job_id] != 1], [])

    def check_resubmissions(self, device: Device) -> None:
        """A built-in program may have another digest now, and still returns the outcome of an unchanged input."""
        cases = [("built-in", "checksum", b"built-in"), ("first/é 0", str(self.program), create_echo_input("first/é 0"))]
        for job_id, program, data in cases:
            job = device.run_command("run", program, self.mesh.write_file("input", data), "--id", job_id, "--json").decode_json()
            self.check_equal(f"the outcome of resubmitting {job_id}", job.get("outcome", job), self.record.committed_jobs[job_id]["outcome"])
            result = device.run_command("run", program, self.mesh.write_file("input", data + b"x"), "--id", job_id)
            self.check_equal(f"the exit code of another input under {job_id}", result.exit_code, 7)

    def wait_until_outboxes_are_empty(self, devices: list[Device]) -> None:
        wait_until("the outboxes are empty", lambda: [entry for device in devices for entry in device.read_resource("outbox")[1]["entries"]])

    def check_unfinished_jobs(self, devices: list[Device]) -> None:
        map_concurrently(lambda device: device.run_command("resume", expected_codes=[0]), devices)
        self.wait_until_outboxes_are_empty(devices)
        for job_id, digest in self.record.unfinished_jobs.items():
            output = random.choice(devices).run_command("get", job_id, "--wait", expected_codes=[0, 5]).stdout
            self.check_equal(f"the output of {job_id}", guest.compute_sha256(output), digest)

    def check_names(self, devices: list[Device]) -> None:
        for name, digest in self.record.names.items():
            result = random.choice(devices).run_command("shared", name, expected_codes=[0, 5])
            self.check_equal(f"the content of the name {name}", guest.compute_sha256(result.stdout) if result.exit_code == 0 else None, digest)
        listing = devices[0].run_command("shared", expected_codes=[0]).stdout.decode().split()
        expected_names = [name for name, digest in self.record.names.items() if digest]
        self.check_equal("the listed names", [name for name in self.record.names if name in listing], expected_names)

    def check_use_of_names(self, devices: list[Device]) -> None:
        if not self.record.names:
            return
        output = devices[0].run_command("run", "echo", "--shared", "large", "--random-id", expected_codes=[0]).stdout
        self.check_equal("the output of a published program on a published input", guest.compute_sha256(output), self.record.names["large"])
        devices[0].run_command("shared", "notes", expected_codes=[0])
        for name in ("notes", "removed"):
            content = f"{name} after the upgrade".encode()
            devices[0].run_command("publish", name, self.mesh.write_file(name, content), expected_codes=[0])
            self.record.names[name] = guest.compute_sha256(content)
        devices[0].run_command("unpublish", "reused", expected_codes=[0])
        self.record.names["reused"] = None
        self.check_names(devices)

    def read_sum(self, device: Device, scope: str) -> JSONObject:
        return device.run_command("sum", scope, "--json", expected_codes=SUM_EXIT_CODES).decode_json()

    def check_sheet(self, device: Device, expected: JSONObject, total: JSONObject) -> None:
        """The sum may list the sheet under another ID, which the old one must name."""
        status, sheet = device.read_resource("sheets", expected["id"])
        self.check_equal(f"the status of reading the sheet {expected['id']}", status, 200)
        sheet = next((listed for listed in total["sheets"] if listed["id"] == sheet.get("id")), sheet)
        self.check_equal(f"the state of {expected['id']}", sheet.get("state"), expected["state"])
        if self.release.commit == REFERENCE_RELEASE:  # An export may ask the first of a sheet's questions in another order.
            self.check_equal(f"the question about {expected['id']}", sheet.get("question"), expected.get("question"))

    def check_sum(self, scope: str, total: JSONObject) -> None:
        expected = self.record.sums[scope]
        self.check_equal(f"the sum {scope}", list_totals(total), list_totals(expected))
        self.check_equal(f"the open sheets of {scope}", count_open_sheets(total), count_open_sheets(expected))
        self.check_equal(f"the silent sites of {scope}", list_silent_sites(total), list_silent_sites(expected))
        if count_open_sheets(expected) or list_silent_sites(expected):
            self.check_equal(f"the completeness of {scope}", total["complete"], False)

    def has_outside_replacement(self, prefix: str) -> bool:
        """The release's sum of a prefix missed a replacement by a sheet outside it, which its sum of the day applied."""
        return any(
            sheet["id"].startswith(prefix) and sheet["state"] == "replaced" and not sheet["other_id"].startswith(prefix)
            for total in self.record.sums.values()
            for sheet in total["sheets"]
        )

    def check_earlier_sums(self, devices: list[Device]) -> None:
        for scope, expected in self.record.sums.items():
            if scope.startswith("--prefix=") and self.has_outside_replacement(scope.removeprefix("--prefix=")):
                continue
            total = self.read_sum(random.choice(devices), scope)
            self.check_sum(scope, total)
            for sheet in [] if scope.startswith("--prefix") else expected["sheets"]:
                self.check_sheet(random.choice(devices), sheet, total)

    def check_exported_sums(self, binary: Path, devices: list[Device]) -> None:
        """Export from stopped directories, which no node of binary may have opened."""
        exported = self.mesh.export_sums(binary, devices)
        for day, expected in self.record.sums.items():
            if not day.startswith("--prefix"):
                self.check_equal(f"the exported sum {day}", list_totals(exported[day]) if day in exported else None, list_totals(expected))

    def check_today_sum(self, device: Device) -> None:
        total = self.read_sum(device, self.record.today)
        expected = sorted((site, "Rice", str(quantity), "kg") for site, quantity in self.record.today_totals.items())
        self.check_equal("today's sum", list_totals(total), expected)
        self.check_equal("today's open sheets", count_open_sheets(total), {})

    def assign_undated_jobs(self, device: Device) -> None:
        if not self.release.has_sheets:
            device.run_command("assign", self.record.today, "--prefix", UNDATED_PREFIX, expected_codes=[0])

    def check_incomplete_sum(self, device: Device) -> None:
        """Call it while a device with queued sheets of today is missing."""
        total = self.read_sum(device, self.record.today)
        verdict = {"complete": total["complete"], "unreachable": bool(total.get("unreachable_devices"))}
        self.check_equal(f"today's sum on {device.directory.name}", verdict, {"complete": False, "unreachable": True})

    def check_use_of_old_ids(self, devices: list[Device]) -> None:
        """Withdraw, restore and correct today's sheets by the IDs that the release printed."""
        totals = self.record.today_totals
        for index, (site, sheet_id) in enumerate(self.record.today_sheet_ids.items()):
            device = devices[index % len(devices)]
            if index % 2:
                totals[site] += 1000
                device.run_command("correct", sheet_id, self.mesh.write_file("later.csv", format_sheet(site, totals[site])), expected_codes=[0])
            else:
                device.run_command("withdraw", sheet_id, expected_codes=[0])
                rows = [row for row in list_totals(self.read_sum(device, self.record.today)) if row[0] == site]
                self.check_equal(f"the presence of the withdrawn {sheet_id}", (site, "Rice", str(totals[site]), "kg") in rows, False)
                device.run_command("undo", sheet_id, expected_codes=[0])
        self.check_today_sum(devices[0])

    def check_repeated_files(self, devices: list[Device]) -> None:
        """Sending a file again as before may raise a question, and never adds to a total. Call it last."""
        for day, expected in self.record.sums.items():
            if day.startswith("--prefix"):
                continue
            for sheet in expected["sheets"]:
                sent = self.record.sent_files.get(sheet["id"])
                # --separate and --again are answers, which may settle an open question.
                if sent and day in sent["flags"] and not {"--separate", "--again"} & set(sent["flags"]):
                    path = self.mesh.write_file(sent["name"], sent["content"])
                    random.choice(devices).run_command("submit", "tally", path, "--confirm-day", *sent["flags"], expected_codes=[0, 2, 3, 7])
            self.check_equal(f"the sum {day} after its files were sent again", list_totals(self.read_sum(devices[0], day)), list_totals(expected))

    def check_stored_data(self, stage: str, devices: list[Device]) -> None:
        self.stage = stage
        self.check_committed_jobs(devices)
        self.check_listing(devices[-1])
        self.check_names(devices)
        self.check_earlier_sums(devices)

    def check_whole_mesh(self, devices: list[Device]) -> None:
        """Check all data, use it, and check it again through a new device after a crash of the others."""
        self.mesh.wait_until_ready(devices)
        self.stage = "after the upgrade"
        self.check_unfinished_jobs(devices)
        self.check_stored_data(self.stage, devices)
        self.assign_undated_jobs(devices[0])
        self.check_today_sum(devices[-1])
        self.check_resubmissions(devices[-1])
        self.check_use_of_names(devices)
        self.check_use_of_old_ids(devices)
        self.check_identities(devices)

        self.mesh.stop_devices(devices)
        joiner = self.mesh.add_device(devices[0].binary)
        self.mesh.start_devices([*devices, joiner])
        self.mesh.wait_until_ready([*devices, joiner])
        self.check_stored_data("on a new device after a restart", [joiner])
        self.check_today_sum(joiner)
        self.check_repeated_files(devices)
        self.check_identities(devices)
