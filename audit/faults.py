"""Churn, crashes, pauses, partitions and single bad disks on a local mesh."""

import asyncio
import contextlib
import json
import random
import signal
from collections.abc import AsyncIterator
from pathlib import Path

from . import guest
from .history import Fault, get_time
from .mesh import START_TIMEOUT_S, Mesh, Node, pause_processes
from .replies import JSONObject

CHURN_SHARE_PER_SECOND = 0.1 / 60
MIN_CHURN_PER_SECOND = 0.2
PAUSE_DURATION_S = 8
STALL_DURATION_S = 0.3
MEAN_STALL_INTERVAL_S = 60


class FaultInjector:
    def __init__(self, mesh: Mesh, seed: int, partition_duration_s: float) -> None:
        self.mesh = mesh
        self.recorder = mesh.recorder
        self.generator = random.Random(seed)
        self.partition_duration_s = partition_duration_s
        self.backups: dict[Node, Path] = {}
        self.churn_tasks: set[asyncio.Task[None]] = set()
        self.attached_cycles: list[asyncio.Task[None]] = []
        self.is_churn_enabled = True
        self.may_restart = asyncio.Event()
        self.may_restart.set()
        self.churn_candidates = mesh.nodes

    def record_fault(self, kind: str, start: float, nodes: list[Node]) -> None:
        self.recorder.history.append(Fault(kind, start, get_time(), [node.endpoint for node in nodes]))

    def choose_nodes(self, share: float, candidates: list[Node] | None = None) -> list[Node]:
        """Choose a share of the mesh, and at least one node if any candidate is available."""
        available = [node for node in candidates or self.mesh.nodes if not node.is_reserved]
        return self.generator.sample(available, min(len(available), max(1, int(share * len(self.mesh.nodes)))))

    @contextlib.asynccontextmanager
    async def reserve_nodes(self, kind: str, nodes: list[Node]) -> AsyncIterator[None]:
        """Keep other faults off nodes, and record the fault."""
        start = get_time()
        for node in nodes:
            node.is_reserved = True
        yield
        for node in nodes:
            node.is_reserved = False
        self.record_fault(kind, start, nodes)

    @contextlib.asynccontextmanager
    async def suspend_churn(self) -> AsyncIterator[None]:
        self.is_churn_enabled = False
        await asyncio.gather(*self.churn_tasks)
        yield
        self.is_churn_enabled = True

    async def join_remaining_nodes(self) -> None:
        nodes = [node for node in self.mesh.nodes if not node.process]
        async with self.reserve_nodes("join-storm", nodes):
            await self.mesh.start_nodes(nodes, [node for node in self.mesh.nodes if node.process])
            await self.mesh.wait_until_ready("after the join storm", nodes)

    async def create_backups(self, share: float = 0.02) -> None:
        self.backups = {node: self.mesh.get_backup_path(node, "backup") for node in self.choose_nodes(share)}
        await self.mesh.copy_disks(list(self.backups), "backup")

    async def cycle_node(self, node: Node, kind: str, downtime_s: float) -> None:
        """Stop node and start it again, with the change to its disk that kind names."""
        async with self.reserve_nodes(kind, [node]):
            await self.mesh.stop_node(node, signal.SIGTERM if kind == "leave" else signal.SIGKILL)
            if kind == "empty-disk":
                await self.mesh.replace_disk(node, None)
            elif kind == "old-disk":
                await self.mesh.replace_disk(node, self.backups[node])
            elif kind == "cloned-disk":
                await self.mesh.replace_disk(node, self.generator.choice(list(self.backups.values())))
            elif kind == "damaged-disk":
                self.damage_store(node)
            await asyncio.sleep(downtime_s)
            await self.may_restart.wait()
            await self.mesh.start_node(node)

    def damage_store(self, node: Node) -> None:
        path = max((node.data_directory / "replica/store").iterdir(), key=lambda path: path.stat().st_size)
        with path.open("r+b") as file:
            file.seek(self.generator.randrange(path.stat().st_size))
            file.write(self.generator.randbytes(16))

    async def run_churn(self) -> None:
        """Stop 10% of the nodes a minute, and more in a small mesh, with at most a tenth of them down."""
        node_count = len(self.mesh.nodes)
        while True:
            await asyncio.sleep(self.generator.expovariate(max(MIN_CHURN_PER_SECOND, CHURN_SHARE_PER_SECOND * node_count)))
            self.churn_tasks = {task for task in self.churn_tasks if not task.done() or task.exception()}
            if self.is_churn_enabled and len(self.churn_tasks) < max(1, node_count // 10):
                # A disk is only erased while repair is possible, which is the condition of P1.
                kinds = ["kill", "kill", "leave"] + (["empty-disk"] * 2 if self.may_restart.is_set() else [])
                for node in self.choose_nodes(0, self.churn_candidates):
                    node.is_reserved = True
                    cycle = self.cycle_node(node, self.generator.choice(kinds), self.generator.uniform(0, 4))
                    self.churn_tasks.add(asyncio.create_task(cycle))

    async def run_attached_churn(self, node: Node) -> None:
        """Kill or stop an attached device about once a minute. A cancellation lets the restart finish."""
        while True:
            await asyncio.sleep(self.generator.expovariate(1 / MEAN_STALL_INTERVAL_S))
            cycle = asyncio.create_task(self.cycle_node(node, self.generator.choice(["kill", "leave"]), self.generator.uniform(0, 4)))
            self.attached_cycles.append(cycle)
            await asyncio.shield(cycle)

    async def put_setting(self, nodes: list[Node], path: str, setting: JSONObject) -> None:
        body = json.dumps(setting).encode()

        async def set_on_node(node: Node) -> None:
            while node.process and node.process.poll() is None:
                status = (await self.recorder.send(node.endpoint, "PUT", path, body)).status
                if status in (200, 204):
                    return
                if status != 0:
                    raise RuntimeError(f"PUT {path} on {node.endpoint}: status {status}")
                await asyncio.sleep(0.1)

        await asyncio.gather(*map(set_on_node, nodes))

    async def set_drop_filter(self, nodes: list[Node], destinations: list[Node]) -> None:
        await self.put_setting(nodes, "/v1/faults/drop-filter", {"destinations": [node.mesh_address for node in destinations]})

    async def find_leaders(self) -> list[Node]:
        statuses = await self.mesh.get_statuses(self.mesh.nodes)
        return [node for node, status in zip(self.mesh.nodes, statuses) if status.get("leader") and not node.is_reserved]

    async def split_mesh(self, duration_s: float, kind: str = "partition") -> None:
        """Cut off 40% of the nodes, the leader among them. They still receive in a one-way cut, and send in a send-only cut."""
        async with self.suspend_churn():
            # With 90% of the nodes in the view, 40% of them are a minority of it.
            if not await self.mesh.wait_until_ready("before a partition", self.mesh.nodes, share=0.9):
                return
            leaders = (await self.find_leaders())[:1]
            others = [node for node in self.mesh.nodes if node not in leaders]
            self.generator.shuffle(others)
            minority_size = len(self.mesh.nodes) * 2 // 5
            minority, majority = (leaders + others)[:minority_size], (leaders + others)[minority_size:]
            # A restart clears the drop filter, so stopped nodes stay down until the partition ends.
            self.may_restart.clear()
            await asyncio.gather(
                self.set_drop_filter([] if kind == "send-only-partition" else minority, majority),
                self.set_drop_filter([] if kind == "one-way-partition" else majority, minority),
            )
            start = get_time()
            # Churn on the majority side must not end its majority.
            self.churn_candidates = majority if len(majority) >= 30 else minority
        await asyncio.sleep(duration_s)
        self.record_fault(kind, start, minority)
        await self.set_drop_filter(self.mesh.nodes, [])
        self.churn_candidates = self.mesh.nodes
        self.may_restart.set()

    async def flap_partitions(self) -> None:
        for _ in range(3):
            await self.split_mesh(self.generator.uniform(1, 5))

    async def pause_nodes(self) -> None:
        nodes = list(dict.fromkeys(await self.find_leaders() + self.choose_nodes(0.1)))
        async with self.reserve_nodes("pause", nodes):
            with pause_processes(nodes):
                await asyncio.sleep(PAUSE_DURATION_S)

    async def run_stalls(self, node: Node) -> None:
        while True:
            await asyncio.sleep(random.expovariate(1 / MEAN_STALL_INTERVAL_S))
            start = get_time()
            with pause_processes([node]):
                await asyncio.sleep(STALL_DURATION_S)
            self.record_fault("stall", start, [node])

    async def kill_leader(self) -> None:
        for node in (await self.find_leaders())[:1]:
            await self.cycle_node(node, "kill-leader", 2)

    async def kill_holders(self) -> None:
        """At a receipt, erase the largest minority of the group that stored the job, and remove the submitter."""
        async with self.suspend_churn():
            await self.mesh.wait_until_ready("before kill-holders", self.mesh.nodes, share=0.99)
            submitter = self.choose_nodes(0)[0]
            response = await self.recorder.send(submitter.endpoint, "GET", "/v1/peers", timeout_s=START_TIMEOUT_S)
            view = json.loads(response.body)
            nodes_by_address = {node.mesh_address: node for node in self.mesh.nodes}
            nodes_by_id = {peer["device_id"]: nodes_by_address[peer["address"]] for peer in view["peers"]}
            job_id = self.recorder.create_job_id()
            job = guest.create_job(self.generator, guest.Mode.SPIN, 100000, 3000, has_new_program=True)
            call = await self.recorder.put_job(job_id, job, 0, submitter.endpoint)
            holders = [nodes_by_id[device_id] for device_id in call.stored_by if device_id in nodes_by_id]
            kinds = dict.fromkeys(holders[: (len(call.group) - 1) // 2], "empty-disk")
            if len(self.mesh.nodes) > 8:
                is_in_group = submitter in [nodes_by_id.get(device_id) for device_id in call.group]
                kinds.setdefault(submitter, "kill" if is_in_group else "empty-disk")
            if call.spec:
                self.recorder.start_client(self.recorder.poll_until_committed(job_id))
            await asyncio.gather(*(self.cycle_node(node, kind, 1) for node, kind in kinds.items()))
            await self.mesh.wait_until_ready("after kill-holders", list(kinds))

    async def replace_disks(self) -> None:
        async with self.suspend_churn():
            await self.mesh.wait_until_ready("before disks", self.mesh.nodes, share=0.99)
            kinds = dict.fromkeys(self.backups, "old-disk")
            others = self.generator.sample([node for node in self.mesh.nodes if node not in kinds], 2)
            kinds.update(zip(others[: 1 if len(self.mesh.nodes) < 7 else 2], ("cloned-disk", "damaged-disk")))
            await asyncio.gather(*(self.cycle_node(node, kind, 0) for node, kind in kinds.items()))
            await self.mesh.wait_until_ready("after disks", list(kinds))

    async def cycle_in_batches(self, nodes: list[Node], kind: str) -> None:
        """Cycle at most three nodes, and less than half of the mesh, as soon as the mesh reports ready."""
        batch_size = min(3, (len(self.mesh.nodes) - 1) // 2)
        async with self.suspend_churn():
            for index in range(0, len(nodes), batch_size):
                await self.mesh.wait_until_ready(f"before {kind}", self.mesh.nodes)
                await asyncio.gather(*(self.cycle_node(node, kind, 0) for node in nodes[index : index + batch_size]))
            await self.mesh.wait_until_ready(f"after {kind}", self.mesh.nodes)

    async def restore_old_disks(self) -> None:
        async with self.suspend_churn():
            await self.create_backups(0.5)
            await asyncio.sleep(3)
        await self.cycle_in_batches(list(self.backups), "old-disk")
        self.backups = dict(list(self.backups.items())[:1])

    async def restart_together(self, share: float, signal_number: signal.Signals) -> None:
        """Stop a majority at once. One node returns with an old disk if the mesh is large enough to tolerate it."""
        async with self.suspend_churn():
            await self.mesh.wait_until_ready("before an outage", self.mesh.nodes, share=0.99)
            nodes = self.choose_nodes(share)
            async with self.reserve_nodes("outage", nodes):
                await self.mesh.stop_nodes(nodes, signal_number)
                if len(self.mesh.nodes) >= 20 and signal_number == signal.SIGKILL:
                    for node in [node for node in nodes if node in self.backups][:1]:
                        await self.mesh.replace_disk(node, self.backups[node])
                await self.mesh.start_nodes(nodes)
            await self.mesh.wait_until_ready("after an outage", self.mesh.nodes, share=0.9)
