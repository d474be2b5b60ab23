"""Node processes of any release on loopback addresses, and their commands."""

import contextlib
import datetime
import http.client
import json
import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar
from urllib.parse import quote

from ..replies import JSONObject

TIMEOUT_S = 120
MESH_PORT, API_PORT, RESERVATION_PORT = 17420, 17421, 17419
UNAVAILABLE_EXIT_CODE = 6
# In this zone it is about noon, so that no run crosses midnight.
UTC_OFFSET_HOURS = 12 - datetime.datetime.now(datetime.UTC).hour
TODAY = (datetime.datetime.now(datetime.UTC) + datetime.timedelta(hours=UTC_OFFSET_HOURS)).date()
ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.startswith("CERES_")}
ENVIRONMENT |= {"TZ": f"Etc/GMT{-UTC_OFFSET_HOURS:+d}", "GOMAXPROCS": "2"}

Item = TypeVar("Item")
Value = TypeVar("Value")


class CheckError(Exception):
    """A result after which the scenario cannot continue."""


def map_concurrently(function: Callable[[Item], Value], items: Iterable[Item]) -> list[Value]:
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(function, items))


def wait_until(description: str, find_obstacle: Callable[[], object]) -> None:
    """Wait until find_obstacle returns a false value."""
    deadline = time.monotonic() + TIMEOUT_S
    while obstacle := find_obstacle():
        if time.monotonic() > deadline:
            raise CheckError(f"timed out after {TIMEOUT_S} s waiting until {description}: {obstacle}")
        time.sleep(0.2)


@dataclass(frozen=True)
class Result:
    exit_code: int
    stdout: bytes
    stderr: str

    def decode_json(self) -> JSONObject:
        return dict(json.loads(self.stdout.splitlines()[0])) if self.stdout else {}


@dataclass(eq=False)
class Device:
    directory: Path
    host: str
    binary: Path
    flags: list[str] = field(default_factory=list)
    process: subprocess.Popen[bytes] | None = None

    def run_command(self, command: str, *arguments: object, expected_codes: Iterable[int] | None = None) -> Result:
        """Run a command. If expected_codes lacks the code for an unavailable mesh, repeat it after that code."""
        line, environment = [str(self.binary), command, *map(str, arguments)], ENVIRONMENT | {"CERES_DATA_DIR": str(self.directory)}
        deadline = time.monotonic() + TIMEOUT_S
        while True:
            process = subprocess.run(line, env=environment, stdin=subprocess.DEVNULL, capture_output=True, timeout=TIMEOUT_S)
            result = Result(process.returncode, process.stdout, process.stderr.decode(errors="replace"))
            if expected_codes is None or result.exit_code in expected_codes:
                return result
            if result.exit_code != UNAVAILABLE_EXIT_CODE or time.monotonic() > deadline:
                raise CheckError(
                    f"{line} on {self.directory.name} exited with {result.exit_code}; expected {expected_codes}: {result.stdout[:500]!r} {result.stderr[:1500]}"
                )
            time.sleep(0.5)

    def read_resource(self, collection: str, resource_id: str = "") -> tuple[int, JSONObject]:
        """Return the HTTP status of a GET, or 0 without a response, and its body."""
        path = f"/v1/{collection}" + ("/" + quote(resource_id, safe="") if resource_id else "")
        try:
            token = (self.directory / "api-token").read_text().strip()
            with contextlib.closing(http.client.HTTPConnection(self.host, API_PORT, timeout=30)) as connection:
                connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
                response = connection.getresponse()
                return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException):
            return 0, {}

    def get_status(self) -> JSONObject:
        if self.process and self.process.poll() is not None:
            log = self.directory.with_suffix(".log").read_text(errors="replace")
            raise CheckError(f"{self.directory.name} has exited with {self.process.returncode}: {log[-1000:]}")
        return self.read_resource("status")[1]

    def stop_process(self, signal_number: signal.Signals) -> None:
        if self.process:
            self.process.send_signal(signal_number)
            self.process.wait(TIMEOUT_S)
            self.process = None


class Mesh:
    def __init__(self, directory: Path, subnet: str, cache_directory: Path) -> None:
        self.directory, self.subnet, self.cache_directory = directory, subnet, cache_directory
        self.devices: list[Device] = []

    def add_device(self, binary: Path, *flags: str) -> Device:
        index = len(self.devices)
        self.devices.append(Device(self.directory / f"device-{index}", f"{self.subnet}.{index + 1}", binary, list(flags)))
        return self.devices[-1]

    def create_devices(self, binary: Path, count: int, *init_flags: str) -> None:
        devices = [self.add_device(binary) for _ in range(count)]
        (self.directory / "invite").write_bytes(devices[0].run_command("init", *init_flags, expected_codes=[0]).stdout)
        self.start_devices(devices)
        self.wait_until_ready(devices)

    def list_running_devices(self) -> list[Device]:
        return [device for device in self.devices if device.process]

    def start_devices(self, devices: list[Device], *flags: str, binary: Path | None = None) -> None:
        for device in devices:
            device.binary = binary or device.binary
            command = [
                str(device.binary), "node", f"--data-dir={device.directory}", f"--invite-file={self.directory / 'invite'}",
                f"--listen={device.host}:{MESH_PORT}", f"--api={device.host}:{API_PORT}", "--no-discovery", "--workers=1",
                f"--compile-cache-dir={self.cache_directory / device.binary.name}", *device.flags, *flags,
                *(f"--peer={peer.host}:{MESH_PORT}" for peer in self.devices if peer is not device),
            ]  # fmt: skip
            with device.directory.with_suffix(".log").open("ab") as log:
                device.process = subprocess.Popen(command, env=ENVIRONMENT, stdout=log, stderr=log)
        wait_until("the nodes answer", lambda: [device.directory.name for device in devices if "device_id" not in device.get_status()])

    def stop_devices(self, devices: list[Device], signal_number: signal.Signals = signal.SIGKILL) -> None:
        map_concurrently(lambda device: device.stop_process(signal_number), devices)

    def wait_until_ready(self, devices: list[Device]) -> None:
        """Wait until devices have a majority, and are all the present members."""

        def find_obstacle() -> JSONObject | None:
            for device in devices:
                status = device.get_status()
                if not (status["ready"] and status["has_majority"] and len(device.read_resource("peers")[1]["peers"]) == len(devices)):
                    return {"device": device.directory.name, **status}
            return None

        wait_until(f"{len(devices)} devices are ready", find_obstacle)

    def export_sums(self, binary: Path, devices: list[Device]) -> dict[str, JSONObject]:
        """Return each day's sum, which binary reads from the devices' directories without a node."""
        output_directory = self.directory / f"export-{random.getrandbits(64):x}"
        Device(self.directory / "absent", "", binary).run_command("export", output_directory, *(device.directory for device in devices))
        return {path.parent.name: json.loads(path.read_text()) for path in output_directory.glob("sums/*/sum.json")}

    def write_file(self, name: str, content: bytes | str) -> Path:
        path = self.directory / "files" / f"{random.getrandbits(64):x}" / name
        path.parent.mkdir(parents=True)
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        return path


@contextlib.contextmanager
def open_mesh(directory: Path, cache_directory: Path) -> Iterator[Mesh]:
    """Yield an empty mesh in a loopback subnet that a bound socket reserves against concurrent runs."""
    directory.mkdir(parents=True)
    with socket.socket() as reservation:
        while True:
            subnet = f"127.{random.randrange(200, 250)}.{random.randrange(250)}"
            with contextlib.suppress(OSError):
                reservation.bind((f"{subnet}.254", RESERVATION_PORT))
                break
        mesh = Mesh(directory, subnet, cache_directory)
        try:
            yield mesh
        finally:
            mesh.stop_devices(mesh.devices)
