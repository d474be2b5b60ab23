"""The orders in which a mesh stops and upgrades."""

import json
import signal
import tarfile
import time
from collections.abc import Callable
from dataclasses import asdict
from pathlib import Path

from .checks import Checker
from .devices import UNAVAILABLE_EXIT_CODE, CheckError, Device, Mesh, map_concurrently, wait_until
from .record import Record
from .workload import Workload, create_echo_input

OUTPUT_SIZES = [100] * 12 + [32_768, 32_769, 40_000, 70_000, 400_000, 2_000_000]
COMMANDS_PER_DAY = 16
MAX_INLINE_SIZE = 32_768
RECORD_NAME = "record.json"
DISK_BUDGET_FLAG = "--disk-budget=64"
FILLER_PATH = "replica/store/filler"
# Of 64 MiB, the first leaves space for records and none for outputs (overflow copies); the second for neither (standby copies).
OVERFLOW_FILLER_SIZE, STANDBY_FILLER_SIZE = 41 << 20, 50 << 20
# No status field reports that the standby copies are complete.
STANDBY_COPY_DURATION_S = 30
PLACEMENT_UPGRADE_DELAY_S = 30


def populate_mesh(workload: Workload, devices: list[Device], command_count: int = COMMANDS_PER_DAY) -> None:
    workload.record_device_ids()
    workload.commit_jobs(devices, "first", OUTPUT_SIZES)
    workload.commit_special_jobs(devices[0])
    workload.publish_files(devices)
    workload.send_today_sheets(devices)
    workload.send_earlier_sheets(devices, command_count)


def advance_views(mesh: Mesh, devices: list[Device], count: int) -> None:
    for device in devices[-count:]:
        mesh.stop_devices([device], signal.SIGTERM)
        mesh.wait_until_ready([other for other in devices if other is not device])
        mesh.start_devices([device])
        mesh.wait_until_ready(devices)


def record_stopped_mesh(workload: Workload, old_binary: Path, signal_number: signal.Signals) -> None:
    """Leave five stopped devices. One has missed several views and much data, and one has an outbox."""
    mesh = workload.mesh
    mesh.create_devices(old_binary, 5)
    early, *devices = mesh.devices
    populate_mesh(workload, mesh.devices, COMMANDS_PER_DAY // 2)
    mesh.stop_devices([early], signal_number)
    advance_views(mesh, devices, 3)
    workload.commit_jobs(devices, "second", OUTPUT_SIZES[-8:])
    workload.publish_files(devices)
    workload.send_earlier_sheets(devices, COMMANDS_PER_DAY // 2)
    workload.save_uncommitted_jobs(devices)
    mesh.stop_devices(devices[:-1], signal_number)
    workload.fill_outbox(devices[-1], "north", "Hilltop")
    mesh.stop_devices(devices, signal_number)


def upgrade_stopped_mesh(mesh: Mesh, record: Record, binary: Path, *flags: str) -> Checker:
    checker, devices = Checker(mesh, record), list(mesh.devices)
    checker.stage = "before the first start"
    checker.check_exported_sums(binary, devices)
    mesh.start_devices(devices, *flags, binary=binary)
    checker.check_whole_mesh(devices)
    return checker


def run_killed(workload: Workload, old_binary: Path, binary: Path) -> Checker:
    record_stopped_mesh(workload, old_binary, signal.SIGKILL)
    return upgrade_stopped_mesh(workload.mesh, workload.record, binary)


def run_stopped(workload: Workload, old_binary: Path, binary: Path) -> Checker:
    record_stopped_mesh(workload, old_binary, signal.SIGTERM)
    return upgrade_stopped_mesh(workload.mesh, workload.record, binary)


def check_minority(checker: Checker, device: Device) -> None:
    """The devices of the other release are a majority. device saves nothing, and cannot abandon them while they answer."""
    wait_until("the minority has no majority", lambda: device.get_status()["has_majority"])
    path = checker.mesh.write_file("input", create_echo_input("minority"))
    result = device.run_command("submit", checker.program, path, "--id", "minority", "--timeout=3s")
    checker.check_equal("the exit code of a submission to the minority", result.exit_code, UNAVAILABLE_EXIT_CODE)


def run_late_minority(workload: Workload, old_binary: Path, binary: Path) -> Checker:
    """Six of nine devices upgrade and go on. Two run the release beside them and queue, and one with an outbox has long been off."""
    mesh = workload.mesh
    mesh.create_devices(old_binary, 8)
    stopped, late, upgraded = mesh.devices[0], mesh.devices[1:3], mesh.devices[3:]
    workload.record_device_ids()
    populate_mesh(workload, upgraded)  # No stored sheet names the others as senders.
    mesh.stop_devices(late + upgraded)
    workload.fill_outbox(stopped, "east", "Meadow")
    mesh.stop_devices([stopped])
    mesh.start_devices(late + upgraded)
    mesh.wait_until_ready(late + upgraded)
    advance_views(mesh, late + upgraded, 2)
    upgraded.append(mesh.add_device(old_binary))  # No view of this device has the stopped one.
    mesh.start_devices(upgraded[-1:])
    mesh.wait_until_ready(late + upgraded)
    workload.record_device_ids()
    mesh.stop_devices(upgraded)
    workload.fill_outbox(late[0], "north", "Hilltop")
    mesh.start_devices(upgraded, binary=binary)
    mesh.wait_until_ready(upgraded)

    checker = Checker(mesh, workload.record)
    checker.check_stored_data("beside devices of the release", upgraded)
    checker.check_incomplete_sum(upgraded[0])
    check_minority(checker, late[1])
    workload.fill_outbox(late[1], "south", "Orchard")
    workload.commit_jobs(upgraded, "upgraded", OUTPUT_SIZES[-8:])
    if workload.record.names:
        workload.publish_file(upgraded[0], "newer", b"published beside devices of the release")
    advance_views(mesh, upgraded, 1)

    mesh.stop_devices(late, signal.SIGTERM)
    mesh.start_devices(late, binary=binary)
    mesh.wait_until_ready(late + upgraded)
    checker.stage = "without the device that has been off since before the upgrade"
    checker.wait_until_outboxes_are_empty(late)
    # The views of 2bec1dc keep no trace of an evicted device, so an upgrade step asks for a comparison with `ceres peers`.
    for device in late + upgraded if workload.release.has_sheets else []:
        checker.check_incomplete_sum(device)
    mesh.start_devices([stopped], binary=binary)
    checker.check_whole_mesh(list(mesh.devices))
    return checker


def run_late_majority(workload: Workload, old_binary: Path, binary: Path) -> Checker:
    """Two of seven devices upgrade first, while the release goes on deciding sheets and publishing."""
    mesh = workload.mesh
    mesh.create_devices(old_binary, 7)
    devices = list(mesh.devices)
    upgraded, late = devices[:2], devices[2:]
    populate_mesh(workload, devices, COMMANDS_PER_DAY // 2)
    mesh.stop_devices(upgraded)
    mesh.start_devices(upgraded, binary=binary)
    mesh.wait_until_ready(late)

    checker = Checker(mesh, workload.record)
    checker.stage = "beside a majority of the release"
    check_minority(checker, upgraded[0])
    if workload.release.has_sheets:
        workload.fill_outbox(upgraded[0], "north", "Hilltop")
    result = upgraded[1].run_command("recover", "--abandon-missing", "--force", "--yes")
    if result.exit_code == 0:
        raise CheckError(f"the severe recovery step has abandoned running devices of {workload.release.commit}: {result}")
    workload.commit_jobs(late, "second", OUTPUT_SIZES[-8:])
    workload.publish_files(late)
    workload.send_earlier_sheets(late, COMMANDS_PER_DAY // 2)
    workload.save_uncommitted_jobs(late)

    mesh.stop_devices(late, signal.SIGTERM)
    mesh.start_devices(late, binary=binary)
    checker.check_whole_mesh(devices)
    return checker


def wait_until_copied(digests: list[str], devices: list[Device]) -> None:
    def is_missing(digest: str) -> bool:
        return not any((device.directory / "replica/blobs/v1" / digest).exists() for device in devices)

    wait_until("another device has each output", lambda: list(filter(is_missing, digests)))


def create_overflow_copies(workload: Workload, old_binary: Path) -> tuple[Checker, list[Device], list[Device]]:
    """Return the stopped devices with and without space. The first holders have left, so overflow and standby copies are the only ones."""
    mesh = workload.mesh
    mesh.create_devices(old_binary, 3, "--group-size=3")
    founders = list(mesh.devices)
    populate_mesh(workload, founders, COMMANDS_PER_DAY // 4)
    workload.commit_jobs(founders, "second", [40_000] * 100)
    spacious = [mesh.add_device(old_binary) for _ in range(3)]
    full = [mesh.add_device(old_binary, DISK_BUDGET_FLAG) for _ in range(7)]
    for index, device in enumerate(full):
        (device.directory / FILLER_PATH).parent.mkdir(parents=True)
        (device.directory / FILLER_PATH).write_bytes(bytes(STANDBY_FILLER_SIZE if index % 2 else OVERFLOW_FILLER_SIZE))
    devices = spacious + full
    mesh.start_devices(devices)
    wait_until("all devices are members", lambda: [device.host for device in devices if device.get_status()["member_count"] < len(mesh.devices)])
    workload.record_device_ids()
    checker = Checker(mesh, workload.record)
    checker.stage = "before the upgrade"
    outcomes = [job["outcome"] for job in workload.record.committed_jobs.values()]
    digests = [outcome["output_sha256"] for outcome in outcomes if outcome["output_size"] > MAX_INLINE_SIZE]
    for founder in founders:
        time.sleep(STANDBY_COPY_DURATION_S)
        wait_until_copied(digests, [device for device in mesh.list_running_devices() if device is not founder])
        checker.check_committed_jobs(spacious)
        mesh.stop_devices([founder], signal.SIGTERM)
    checker.check_committed_jobs(spacious)
    mesh.stop_devices(devices)
    return checker, spacious, full


def run_full_disks(workload: Workload, old_binary: Path, binary: Path) -> Checker:
    mesh, (checker, spacious, full) = workload.mesh, create_overflow_copies(workload, old_binary)
    mesh.start_devices(spacious + full, binary=binary)
    checker.stage = "with full disks"
    checker.check_committed_jobs(spacious)
    mesh.stop_devices(full)
    map_concurrently(lambda device: (device.directory / FILLER_PATH).unlink(), full)
    mesh.start_devices(full)
    checker.check_whole_mesh(spacious + full)
    return checker


def run_full_disks_leave(workload: Workload, old_binary: Path, binary: Path) -> Checker:
    """Directly after the upgrade, new devices replace all holders of overflow and standby copies."""
    mesh, (checker, spacious, full) = workload.mesh, create_overflow_copies(workload, old_binary)
    successors = [mesh.add_device(binary) for _ in spacious]
    mesh.start_devices(spacious + full + successors, binary=binary)
    for device in spacious:
        device.run_command("leave", expected_codes=[0])
        mesh.stop_devices([device])
    checker.stage = "after the holders have left"
    checker.check_committed_jobs(successors)
    return checker


def run_full_disks_late(workload: Workload, old_binary: Path, binary: Path) -> Checker:
    """The holders of overflow and standby copies return after the others have had time to change the placement."""
    mesh, (checker, spacious, full) = workload.mesh, create_overflow_copies(workload, old_binary)
    successors = [mesh.add_device(binary) for _ in spacious]
    mesh.start_devices(spacious[:1] + full + successors, binary=binary)
    time.sleep(2 * PLACEMENT_UPGRADE_DELAY_S)
    mesh.start_devices(spacious[1:], binary=binary)
    checker.stage = "after the holders have returned"
    checker.check_committed_jobs(successors)
    return checker


SCENARIOS: dict[str, Callable[[Workload, Path, Path], Checker]] = {
    "killed": run_killed,
    "stopped": run_stopped,
    "late-minority": run_late_minority,
    "late-majority": run_late_majority,
    "full-disks": run_full_disks,
    "full-disks-leave": run_full_disks_leave,
    "full-disks-late": run_full_disks_late,
}


def write_fixture(workload: Workload, old_binary: Path, path: Path) -> None:
    record_stopped_mesh(workload, old_binary, signal.SIGKILL)
    directory = workload.mesh.directory
    (directory / RECORD_NAME).write_text(json.dumps(asdict(workload.record)))
    # The dictionary of preset 9 spans all devices, so the archive has each blob once.
    with tarfile.open(path, "w:xz", preset=9) as archive:
        for name in ["invite", RECORD_NAME, *workload.record.device_ids]:
            archive.add(directory / name, name, filter=lambda member: None if member.name.endswith(("/api-address", "/peers")) else member)


def run_fixture(mesh: Mesh, path: Path, binary: Path) -> Checker:
    with tarfile.open(path) as archive:
        archive.extractall(mesh.directory)
    record = Record(**json.loads((mesh.directory / RECORD_NAME).read_text()))
    for _ in record.device_ids:
        mesh.add_device(binary)
    return upgrade_stopped_mesh(mesh, record, binary, "--moved")
