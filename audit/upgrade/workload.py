"""Gives a mesh of a release every kind of stored data, and records its answers."""

import datetime
import random
import struct
from pathlib import Path

from .. import guest
from .devices import TODAY, Device, Mesh, map_concurrently, wait_until
from .record import Record, Release

QUEUED_EXIT_CODE = 9
SUM_EXIT_CODES = (0, 3, 5, 7, 10)
SHEET_HEADER = "site,item,quantity,unit\n"
SITES = ("Camp 1", "Camp 1", "Camp1", "Camp 2", "Camp 3", "Camp 4")
FILE_NAMES = ("stock.csv", "stock (1).csv", "morning.csv", "evening.csv")
# 2bec1dc has no days. The upgrade step assigns the jobs under this prefix to one.
UNDATED_PREFIX = "tally/day-3/"


def create_echo_input(job_id: str, size: int = 100) -> bytes:
    """Return a compressible input that the audit's guest writes to stdout unchanged."""
    return (struct.pack("<BI", guest.Mode.ECHO, guest.Mode.ECHO) + job_id.encode() * size)[:size]


def format_sheet(site: str, quantity: int) -> str:
    return f"{SHEET_HEADER}{site},Rice,{quantity},kg\n"


class Workload:
    def __init__(self, mesh: Mesh, release: Release, reference_binary: Path, seed: int) -> None:
        self.reference_binary = reference_binary
        self.mesh, self.release, self.generator = mesh, release, random.Random(seed)
        self.record = Record(release.commit, str(TODAY))
        self.program = mesh.write_file("guest.wasm", guest.MODULE)
        self.days = [str(TODAY - datetime.timedelta(days=age)) for age in (3, 2, 1)]
        self.contents: list[str] = []

    def record_device_ids(self) -> None:
        self.record.device_ids |= {device.directory.name: device.get_status()["device_id"] for device in self.mesh.list_running_devices()}

    def commit_job(self, device: Device, job_id: str, data: bytes, program: object = None) -> None:
        path = self.mesh.write_file("input", data)
        job = device.run_command("run", program or self.program, path, "--id", job_id, "--json", expected_codes=[0, 3, 4]).decode_json()
        job.pop("output", None)
        self.record.committed_jobs[job_id] = job

    def commit_jobs(self, devices: list[Device], prefix: str, output_sizes: list[int]) -> None:
        inputs = {f"{prefix}/é {index}": size for index, size in enumerate(output_sizes)}
        map_concurrently(lambda job_id: self.commit_job(random.choice(devices), job_id, create_echo_input(job_id, inputs[job_id])), inputs)

    def commit_special_jobs(self, device: Device) -> None:
        for mode in (guest.Mode.EXIT, guest.Mode.TRAP, guest.Mode.EXCEED_MEMORY, guest.Mode.EXCEED_OUTPUT):
            self.commit_job(device, f"failure/{mode.name}", guest.create_job(self.generator, mode, 30, 7).input)
        self.commit_job(device, "built-in", b"built-in", "checksum")

    def publish_file(self, device: Device, name: str, content: bytes) -> None:
        device.run_command("publish", name, self.mesh.write_file(name, content), expected_codes=[0])
        self.record.names[name] = guest.compute_sha256(content)

    def publish_files(self, devices: list[Device]) -> None:
        """Publish versions, a large file, a program, a removed name and a name that was removed and used again."""
        if not self.release.has_decisions:
            return
        for version in range(3):
            self.publish_file(self.generator.choice(devices), "notes", f"version {version} {self.generator.random()}".encode())
        self.publish_file(devices[0], "large", create_echo_input("large", 300_000))
        self.publish_file(devices[-1], "echo", guest.MODULE)
        for name in ("removed", "reused"):
            self.publish_file(devices[0], name, f"first {self.generator.random()}".encode())
            devices[-1].run_command("unpublish", name, expected_codes=[0])
            self.record.names[name] = None
        self.publish_file(devices[0], "reused", b"second content")

    def create_random_sheet(self) -> tuple[str, str]:
        """Return a name and a content, which is sometimes an earlier one or no sheet."""
        choose = self.generator.choice
        site, items = choose(SITES), ["Rice", "Beans", "Soap"][: self.generator.randint(1, 3)]
        rows = "".join(f"{site},{item},{self.generator.randint(1, 9)},kg\n" for item in items)
        self.contents.append(choose([SHEET_HEADER + rows] * 9 + ["photo " + rows] + self.contents[-6::3]))
        return choose([*FILE_NAMES, f"sheet-{len(self.contents)}.csv"]), self.contents[-1]

    def send_random_command(self, device: Device, day: str) -> None:
        """Send a sheet or a decision. The release may refuse it; only its sums are recorded."""
        choose, has_decisions = self.generator.choice, self.release.has_decisions
        ids = [sheet["id"] for sheet in device.run_command("sum", day, "--json", expected_codes=SUM_EXIT_CODES).decode_json()["sheets"]]
        name, content = self.create_random_sheet()
        path = self.mesh.write_file(name, content)
        match choose(["submit"] * 6 + ["correct", "correct", "decide", "decide", "decide", "replace", "assign", "own ID"]) if ids else "submit":
            case "submit":
                flags = choose([[], [], ["--separate"], ["--again"], *([["--add"], ["--add", "--again"]] if has_decisions else [])])
                flags = ["--day", day, *(["--confirm-day"] if has_decisions else []), *flags]
                if sheet_id := device.run_command("run", "tally", path, "--json", *flags).decode_json().get("id"):
                    self.record.sent_files.setdefault(sheet_id, {"name": name, "content": content, "flags": flags})
            case "correct":
                device.run_command("correct", choose(ids), path, *choose([[], ["--other-sites"]]))
            case "replace" if has_decisions:
                device.run_command("replace", choose(ids), choose(ids))
            case "assign":
                device.run_command("assign", choose([*self.days, "none"]), choose(ids))
            case "own ID":
                own_id = choose([f"tally/{day}/", f"own/{day}/"]) + name
                device.run_command("run", "tally", path, "--id", own_id)
                if self.generator.random() < 0.5:
                    device.run_command("run", "tally", self.mesh.write_file(*self.create_random_sheet()), "--id", own_id + "/revision-2")
                device.run_command("assign", choose([day, day, "none"]), own_id)
            case _:
                device.run_command(choose(["confirm", "withdraw", *(["undo"] if has_decisions else [])]), choose(ids))

    def send_earlier_sheets(self, devices: list[Device], command_count: int) -> None:
        """Send command_count random commands for each earlier day, and record the sums."""
        if not self.release.has_sheets:
            return
        for day in self.days:
            for _ in range(command_count):
                self.send_random_command(self.generator.choice(devices), day)
        if self.release.has_decisions:
            devices[0].run_command("sites", "excuse", "Camp 2", "--day", self.days[1])
            devices[-1].run_command("sites", "close", "Camp 4", "--day", self.days[2])
        # A job without a day would be a question in today's sum too.
        devices[0].run_command("assign", "none", "--prefix", "")
        if self.reference_binary != devices[0].binary:
            wait_until("the directories show every commit", lambda: self.record_exported_sums(devices))
            return
        for scope in [*self.days, *(f"--prefix=own/{day}/" for day in self.days)]:
            self.record.sums[scope] = devices[0].run_command("sum", scope, "--json", expected_codes=SUM_EXIT_CODES).decode_json()

    def record_exported_sums(self, devices: list[Device]) -> list[str]:
        """Return the IDs of the records whose commit has not reached the disks."""
        exported = self.mesh.export_sums(self.reference_binary, devices)
        self.record.sums = {day: exported[day] for day in self.days}
        return [sheet["id"] for total in self.record.sums.values() for sheet in total["sheets"] if sheet["state"] == "pending"]

    def send_today_sheet(self, device: Device, site: str, quantity: int, *flags: str) -> None:
        path = self.mesh.write_file(f"{site}.csv", format_sheet(site, quantity))
        id_flags = [] if self.release.has_sheets else ["--id", UNDATED_PREFIX + site]
        expected_code = QUEUED_EXIT_CODE if "--queue" in flags else 0
        job = device.run_command("submit", "tally", path, "--json", *id_flags, *flags, expected_codes=[expected_code]).decode_json()
        self.record.today_totals[site], self.record.today_sheet_ids[site] = quantity, job["id"]

    def send_today_sheets(self, devices: list[Device]) -> None:
        for index, site in enumerate(["Hilltop", "Riverside", "Orchard", "Meadow"]):
            self.send_today_sheet(devices[index % len(devices)], site, 100 + index)

    def save_uncommitted_jobs(self, devices: list[Device]) -> None:
        """Pause every worker, and save jobs."""
        map_concurrently(lambda device: device.run_command("pause", expected_codes=[0]), devices)
        for job_id, size in {"pending/small": 100, "pending/large": 200_000}.items():
            data = create_echo_input(job_id, size)
            devices[1].run_command("submit", self.program, self.mesh.write_file("input", data), "--id", job_id, expected_codes=[0])
            devices[0].run_command("get", job_id, expected_codes=[8])
            self.record.unfinished_jobs[job_id] = guest.compute_sha256(data)

    def fill_outbox(self, device: Device, label: str, corrected_site: str) -> None:
        """Queue jobs, sheets and a correction on a device whose mesh has no majority."""
        wait_until("the device has no majority", lambda: device.get_status()["has_majority"])
        flags = ("--queue", "--timeout=1s")
        for size in (100, 100_000):
            job_id = f"queued/{label}/{size}"
            data = create_echo_input(job_id, size)
            device.run_command("submit", self.program, self.mesh.write_file("input", data), "--id", job_id, *flags, expected_codes=[QUEUED_EXIT_CODE])
            self.record.unfinished_jobs[job_id] = guest.compute_sha256(data)
        self.send_today_sheet(device, f"Quarry {label}", 9, *flags)
        if self.release.has_sheets:
            self.send_today_sheet(device, "Riverside", self.record.today_totals["Riverside"], *flags)  # It counts already.
            quantity = self.record.today_totals[corrected_site] + 20
            path, old_id = self.mesh.write_file("corrected.csv", format_sheet(corrected_site, quantity)), self.record.today_sheet_ids[corrected_site]
            job = device.run_command("correct", old_id, path, "--json", *flags, expected_codes=[QUEUED_EXIT_CODE]).decode_json()
            self.record.today_totals[corrected_site], self.record.today_sheet_ids[corrected_site] = quantity, job["id"]
        if self.release.has_decisions:
            self.send_today_sheet(device, f"Harbor {label}", 7, "--add", *flags)
            job_id, path = f"queued/{label}/shared", self.mesh.write_file("input", b"own input")
            device.run_command("submit", self.program, path, "--shared", "large", "--id", job_id, *flags, expected_codes=[QUEUED_EXIT_CODE])
            self.record.unfinished_jobs[job_id] = guest.compute_sha256(create_echo_input("large", 300_000) + b"own input")
