"""Real node processes on loopback addresses."""

import asyncio
import contextlib
import os
import random
import shutil
import signal
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .history import Fault, HealthCheck, get_time
from .namespaces import enter_namespace_of
from .recorder import Recorder
from .replies import JSONObject
from .topology import API_PORT, MESH_PORT, Topology

SLOW_DISK = "sync=20ms,sync-jitter=80ms"
SLOW_DISK_PERCENT = 15
START_TIMEOUT_S = 60
START_BATCH_SIZE = 25
STABLE_AFTER = "5s"


@dataclass(eq=False)
class Node:
    index: int
    site_index: int
    host: str
    data_directory: Path
    process: subprocess.Popen[bytes] | None = None
    is_reserved: bool = False
    # The next start has --moved, so the node takes its directory for current, as after the restore of a disk image.
    is_image: bool = False
    pause_count: int = 0
    is_stable: bool = False
    is_attached: bool = False
    disk_budget_mib: int = 0

    def list_device_flags(self, topology: Topology) -> list[str]:
        """Make the devices unequal: a tenth have no worker, and another tenth a slow uplink."""
        link = [topology.format_link(self.index), "rate=4mbit" if self.index % 10 == 5 else "rate=20mbit"]
        if self.index * SLOW_DISK_PERCENT % 100 < SLOW_DISK_PERCENT:
            link.append(SLOW_DISK)
        labels = [f"--site=camp-{self.site_index}"] if topology.has_labels else []
        stability = [f"--stable-after={STABLE_AFTER}"] if self.is_stable else []
        role = ["--role=attached"] if self.is_attached else []
        budget = [f"--disk-budget={self.disk_budget_mib}"] if self.disk_budget_mib else []
        return [f"--emulate-link={','.join(link)}", f"--workers={int(self.index % 10 != 8)}", *labels, *stability, *role, *budget]

    @property
    def endpoint(self) -> str:
        return f"{self.host}:{API_PORT}"

    @property
    def mesh_address(self) -> str:
        return f"{self.host}:{MESH_PORT}"

    def send_signal(self, signal_number: signal.Signals) -> None:
        """Signal the node and its executors, which share its process group."""
        if self.process and self.process.poll() is None:
            os.killpg(self.process.pid, signal_number)


@contextlib.contextmanager
def pause_processes(nodes: list[Node]) -> Iterator[None]:
    """Stop nodes with SIGSTOP. Each continues when the last of its overlapping pauses ends."""
    for node in nodes:
        node.pause_count += 1
        node.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for node in nodes:
            node.pause_count -= 1
            if node.pause_count == 0:
                node.send_signal(signal.SIGCONT)


class Mesh:
    def __init__(self, binary: Path, topology: Topology, directory: Path, log_directory: Path, recorder: Recorder, attached_count: int) -> None:
        self.binary = binary
        self.directory = directory
        self.log_directory = log_directory
        self.recorder = recorder
        self.topology = topology
        node_count = topology.node_count - attached_count
        nodes = [Node(index, topology.get_site_index(index), topology.get_host(index), directory / f"node-{index}") for index in range(topology.node_count)]
        # The faults choose among the members. Attached devices have only their own churn.
        self.nodes, self.attached_nodes = nodes[:node_count], nodes[node_count:]
        for node in self.attached_nodes:
            node.is_attached = True
        # These nodes are backed up while they are the whole mesh, so their backups are a quorum of their view.
        self.founders = self.nodes[: min(3, (node_count - 1) // 2)]

    def get_backup_path(self, node: Node, name: str) -> Path:
        return self.directory / f"{name}-{node.index}"

    def report_health(self, subject: str, problem: str = "") -> None:
        self.recorder.history.append(HealthCheck(get_time(), subject, problem))

    def report_replaced_disks(self, nodes: list[Node]) -> None:
        self.recorder.history.append(Fault("disk-replaced", get_time(), get_time(), [node.endpoint for node in nodes]))

    async def start_node(self, node: Node, peer_candidates: list[Node] | None = None) -> None:
        """Start node and wait until its API answers."""
        candidates = [peer for peer in peer_candidates or self.nodes if peer is not node]
        peer_indexes = [peer.index for peer in random.sample(candidates, min(4, len(candidates)))]
        # At equal priority, 1,000 nodes leave the recorder too little CPU time.
        command = [
            "nice", "-n", "15", str(self.binary), "node",
            f"--data-dir={node.data_directory}", f"--invite-file={self.directory}/invite",
            f"--api={node.endpoint}", *self.topology.list_network_flags(node.index, peer_indexes),
            *node.list_device_flags(self.topology), f"--compile-cache-dir={self.directory}/compiled",
            *(["--moved"] if node.is_image else []),
        ]  # fmt: skip
        node.is_image = False
        with (self.log_directory / f"node-{node.index}.log").open("ab") as log, enter_namespace_of(node.endpoint):
            node.process = process = subprocess.Popen(command, stdout=log, stderr=log, env={**os.environ, "GOMAXPROCS": "1"}, process_group=0)
        deadline = get_time() + START_TIMEOUT_S
        token_path = node.data_directory / "api-token"
        while process.poll() is None and get_time() < deadline:
            await asyncio.sleep(0.3)
            if token_path.exists():
                self.recorder.tokens[node.endpoint] = token_path.read_text().strip()
                if await self.recorder.get_status(node.endpoint):
                    return
        self.report_health(f"node-{node.index}", f"no API after its start; exit code {process.returncode}")

    async def start_nodes(self, nodes: list[Node], peer_candidates: list[Node] | None = None) -> None:
        async with asyncio.TaskGroup() as tasks:
            for index, node in enumerate(nodes, 1):
                tasks.create_task(self.start_node(node, peer_candidates))
                if index % START_BATCH_SIZE == 0:
                    await asyncio.sleep(0.1)

    async def stop_node(self, node: Node, signal_number: signal.Signals = signal.SIGKILL) -> None:
        process = node.process
        if process is None:
            return
        has_exited = process.poll() is not None
        self.report_health(f"node-{node.index}", f"exited by itself with code {process.returncode}" if has_exited else "")
        process.send_signal(signal_number)
        deadline = get_time() + START_TIMEOUT_S
        while process.poll() is None:
            await asyncio.sleep(0.1)
            if get_time() > deadline:
                self.report_health(f"node-{node.index}", f"still runs {START_TIMEOUT_S} s after {signal_number.name}")
                deadline = float("inf")
                process.kill()
        node.process = None

    async def stop_nodes(self, nodes: list[Node], signal_number: signal.Signals = signal.SIGKILL) -> None:
        await asyncio.gather(*(self.stop_node(node, signal_number) for node in nodes))

    async def replace_disk(self, node: Node, source: Path | None) -> None:
        """Replace the stopped node's data directory with a copy of source, or with nothing."""
        self.report_replaced_disks([node])
        await asyncio.to_thread(shutil.rmtree, node.data_directory)
        if source:
            await asyncio.to_thread(shutil.copytree, source, node.data_directory)

    async def copy_disks(self, nodes: list[Node], name: str) -> None:
        """Back up nodes while all are stopped by SIGSTOP, which gives the state after a crash."""
        for node in nodes:
            shutil.rmtree(self.get_backup_path(node, name), ignore_errors=True)
        with pause_processes(nodes):
            await asyncio.sleep(0.3)
            await asyncio.gather(*(asyncio.to_thread(shutil.copytree, node.data_directory, self.get_backup_path(node, name)) for node in nodes))

    async def run_command(self, node: Node, *arguments: str) -> tuple[int, str]:
        """Return the exit code and the output of a ceres command for node."""
        command = [str(self.binary), *arguments, f"--data-dir={node.data_directory}"]
        with enter_namespace_of(node.endpoint):
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        output, _ = await asyncio.to_thread(process.communicate)
        return process.returncode, output

    async def get_statuses(self, nodes: list[Node]) -> list[JSONObject]:
        return await asyncio.gather(*(self.recorder.get_status(node.endpoint) for node in nodes))

    async def summarize_placement(self) -> str:
        statuses = await self.get_statuses(self.nodes)
        counts = [(node.is_stable, status.get("held_shards", 0)) for node, status in zip(self.nodes, statuses)]
        stable_counts = [count for is_stable, count in counts if is_stable]
        return f"{len(stable_counts)} stable nodes hold {sum(stable_counts)} of {sum(count for _, count in counts)} replicas"

    async def check_no_fork(self) -> None:
        for node, status in zip(self.nodes, await self.get_statuses(self.nodes)):
            self.report_health(f"node-{node.index}", "has_fork is true" if status.get("has_fork") else "")

    async def check_no_faulty_worker(self) -> None:
        for node, status in zip(self.nodes, await self.get_statuses(self.nodes)):
            self.report_health(f"node-{node.index}", f"faulty_workers is {status['faulty_workers']}" if status.get("faulty_workers") else "")

    async def wait_until_ready(self, subject: str, nodes: list[Node], share: float = 1, timeout_s: float = 60) -> bool:
        """Wait until the given share of nodes has reported ready and a majority. A timeout is a health problem."""
        deadline = get_time() + timeout_s
        remaining = nodes
        while True:
            statuses = await self.get_statuses(remaining)
            unready = [pair for pair in zip(remaining, statuses) if not (pair[1].get("ready") and pair[1]["has_majority"])]
            remaining = [node for node, _ in unready]
            if len(remaining) <= (1 - share) * len(nodes):
                self.report_health(subject)
                return True
            if get_time() > deadline:
                node, status = unready[0]
                self.report_health(subject, f"{len(unready)} nodes not ready after {timeout_s} s; node-{node.index}: {status}")
                return False
            await asyncio.sleep(0.5 + len(remaining) / 1000)

    async def create(self) -> None:
        """Start the first half of the nodes."""
        nodes = self.nodes[: (len(self.nodes) + 1) // 2]
        founder = self.nodes[0]
        command = [str(self.binary), "init", f"--data-dir={founder.data_directory}"]
        (self.directory / "invite").write_bytes(subprocess.run(command, check=True, capture_output=True).stdout)
        shutil.copy(founder.data_directory / "admin-key", self.directory)
        await self.start_nodes([founder], [founder])
        await self.start_nodes(self.founders[1:], self.founders)
        await self.wait_until_ready("the founders' start", self.founders)
        await self.copy_disks(self.founders, "founder")
        await self.start_nodes(nodes[len(self.founders) :], nodes[:8])
        if not await self.wait_until_ready("first start", nodes, timeout_s=150):
            raise RuntimeError(f"the mesh did not start; see {self.log_directory}")
        await self.start_nodes(self.attached_nodes, nodes)
        await self.wait_until_ready("the attached devices' start", self.attached_nodes)

    def kill_all(self) -> None:
        for node in self.nodes + self.attached_nodes:
            node.send_signal(signal.SIGKILL)
        for node in self.nodes + self.attached_nodes:
            if node.process:
                node.process.wait()
