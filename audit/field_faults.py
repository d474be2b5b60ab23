"""Faults that crews cause: restored backups, clones, moves, switch-offs, recoveries, paused workers and worn cards."""

import asyncio
import contextlib
import json
import os
import signal
from collections.abc import AsyncIterator
from pathlib import Path

from . import guest
from .checker import COMMIT_DEADLINE_S
from .faults import PAUSE_DURATION_S, FaultInjector
from .history import Fork, get_time
from .mesh import Node
from .replies import JSONObject

EVICTION_DELAY_S = 6
# The share of the nodes at the second site after each batch.
MOVED_SHARES = (0.35, 0.6, 0.75, 0.85)
BATCH_INTERVAL_S = 9
EVENING_DURATION_S = 15
MORNING_SHARE = 0.7
MERGE_READ_COUNT = 50
MAX_RECOVERY_RUNS = 3
DAMAGE_DURATION_S = 10
DAMAGE_INTERVAL_S = 0.1


def list_endpoints(nodes: list[Node]) -> list[str]:
    return [node.endpoint for node in nodes]


def has_merged(status: JSONObject, former_status: JSONObject) -> bool:
    """Report whether a node has rejoined as a new device, and has committed or listed all its jobs."""
    is_merging = any(problem["code"] == "merging" for problem in status.get("problems", []))
    return bool(status.get("ready")) and status["device_id"] != former_status.get("device_id") and not is_merging


class FieldFaultInjector(FaultInjector):
    has_injected_fork = False

    def list_other_nodes(self, nodes: list[Node]) -> list[Node]:
        excluded = set(nodes)
        return [node for node in self.mesh.nodes if node not in excluded]

    def choose_group_minority(self) -> list[Node]:
        """Choose as many nodes as P1 lets fail at once."""
        return self.generator.sample(self.mesh.nodes, len(self.mesh.founders))

    @contextlib.asynccontextmanager
    async def isolate_fault(self, name: str) -> AsyncIterator[None]:
        """Suspend churn, and require a ready mesh before and after the fault."""
        async with self.suspend_churn():
            await self.mesh.wait_until_ready(f"before {name}", self.mesh.nodes)
            yield
            await self.mesh.wait_until_ready(f"after {name}", self.mesh.nodes)

    async def check_no_fork(self) -> None:
        if not self.has_injected_fork:
            await self.mesh.check_no_fork()

    async def cut_off(self, nodes: list[Node]) -> None:
        others = self.list_other_nodes(nodes) + self.mesh.attached_nodes
        await asyncio.gather(self.set_drop_filter(nodes, others), self.set_drop_filter(self.list_other_nodes(nodes), nodes))

    async def wait_until_majority_commits(self, nodes: list[Node]) -> None:
        start = get_time()
        await self.recorder.wait_until_new_job_commits(list_endpoints(nodes), COMMIT_DEADLINE_S)
        self.record_fault("majority", start, nodes)

    async def send_jobs_through(self, nodes: list[Node], duration_s: float) -> None:
        """Submit new and used IDs through nodes, which the load alone would rarely reach in a large mesh."""
        deadline = get_time() + duration_s
        while get_time() < deadline:
            jobs = [(self.recorder.create_job_id(), guest.create_job(self.generator, guest.Mode.DIGEST, 100))]
            for job_id, job in jobs + self.generator.sample(self.recorder.recent_jobs, min(1, len(self.recorder.recent_jobs))):
                self.recorder.start_client(self.submit_and_read(job_id, job, self.generator.choice(nodes)))
            await asyncio.sleep(0.1)

    async def submit_and_read(self, job_id: str, job: guest.Job, node: Node) -> None:
        await self.recorder.read_job(job_id, endpoint=node.endpoint)
        await self.recorder.put_job(job_id, job, 2, node.endpoint)
        await self.recorder.read_job(job_id, operation="output")

    async def restore_founders(self, is_image: bool) -> None:
        """Stop the founders until the mesh has evicted them, and put back their first backups."""
        await self.mesh.stop_nodes(self.mesh.founders)
        for node in self.mesh.founders:
            await self.mesh.replace_disk(node, self.mesh.get_backup_path(node, "founder"))
            node.is_image = is_image
        await asyncio.sleep(EVICTION_DELAY_S)

    async def restore_in_range(self, is_image: bool) -> None:
        """Start the founders' backups, which know only each other, so that the members must find them."""
        founders, kind = self.mesh.founders, "images-in-range" if is_image else "files-in-range"
        async with self.isolate_fault(kind), self.reserve_nodes(kind, founders):
            await self.restore_founders(is_image)
            await asyncio.gather(self.mesh.start_nodes(founders, founders), self.send_jobs_through(founders, PAUSE_DURATION_S))

    async def restore_out_of_range(self, is_image: bool) -> None:
        """Start the founders' backups behind a cut. Files must wait there, and images fork."""
        founders = self.mesh.founders
        async with self.isolate_fault("a restore out of range"):
            await self.check_no_fork()
            await self.restore_founders(is_image)
            await self.set_drop_filter(self.list_other_nodes(founders), founders)
            start = get_time()
            await self.mesh.start_nodes(founders, founders)
            await self.cut_off(founders)
            await self.send_jobs_through(founders, self.partition_duration_s)
            self.record_fault("fork-images" if is_image else "files-out-of-range-partition", start, founders)
            if is_image:
                await self.heal_fork(start, founders)
            else:
                await self.set_drop_filter(self.mesh.nodes, [])

    async def recover_minority(self) -> None:
        """Run the severe recovery step on a cut-off remnant: first without --force if that must be refused."""
        remnant, arguments = self.choose_group_minority(), ("recover", "--abandon-missing", "--yes")
        async with self.isolate_fault("a recovery on a minority"):
            await self.check_no_fork()
            await self.cut_off(remnant)
            cut_time = get_time()
            await self.send_jobs_through(remnant, EVICTION_DELAY_S)
            if 3 * len(remnant) < len(self.mesh.nodes):
                exit_code, output = await self.mesh.run_command(remnant[0], *arguments)
                self.mesh.report_health("recover without --force", "" if exit_code and "probably" in output else output)
            self.record_fault("partition", cut_time, remnant)
            start = get_time()
            # A run can reveal earlier holders, which the next one abandons.
            for _ in range(MAX_RECOVERY_RUNS):
                exit_code, output = await self.mesh.run_command(remnant[0], *arguments, "--force")
                if "still waits" not in output:
                    break
            self.mesh.report_health("recover with --force", output[-500:] if exit_code else "")
            await self.send_jobs_through(remnant, self.partition_duration_s / 2)
            self.record_fault("fork-recovery", start, remnant)
            await self.heal_fork(start, remnant)

    async def heal_fork(self, start: float, smaller_side: list[Node]) -> None:
        """Wait until smaller_side has joined the larger, record every report, and delete the conflicts as a crew does."""
        self.has_injected_fork = True
        former_statuses = dict(zip(self.mesh.nodes, await self.mesh.get_statuses(self.mesh.nodes)))
        await self.set_drop_filter(self.mesh.nodes, [])
        deadline, unmerged = get_time() + COMMIT_DEADLINE_S, smaller_side
        move_time = None
        while unmerged and get_time() < deadline:
            await asyncio.sleep(0.1)
            statuses = await self.mesh.get_statuses(unmerged)
            if not move_time and all(status.get("device_id") not in (None, former_statuses[node].get("device_id")) for node, status in zip(unmerged, statuses)):
                move_time = get_time()
                self.read_jobs_of(smaller_side)
            unmerged = [node for node, status in zip(unmerged, statuses) if not has_merged(status, former_statuses[node])]
        problems = [status.get("problems") for status in await self.mesh.get_statuses(unmerged)]
        self.mesh.report_health("the merge", f"{list_endpoints(unmerged)} have not merged after {COMMIT_DEADLINE_S} s: {problems}" if unmerged else "")
        fork = Fork(start, get_time(), list_endpoints(smaller_side), [], {}, move_time)
        for node, status in zip(self.mesh.nodes, await self.mesh.get_statuses(self.mesh.nodes)):
            if status.get("has_fork"):
                fork.reporting_endpoints.append(node.endpoint)
            paths = list(node.data_directory.glob("superseded/*.json"))
            if paths or status.get("device_id") != former_statuses[node].get("device_id"):
                fork.listed_ids[node.endpoint] = [json.loads(path.read_text())["id"] for path in paths]
            for path in paths:
                path.unlink()
        self.recorder.history.append(fork)

    def read_jobs_of(self, nodes: list[Node]) -> None:
        """Read, through any node, the latest jobs that were first submitted to nodes."""
        endpoints = list_endpoints(nodes)
        for job_id in [job_id for job_id, endpoint in self.recorder.submitters.items() if endpoint in endpoints][-MERGE_READ_COUNT:]:
            self.recorder.start_client(self.recorder.read_job(job_id))

    async def start_clones(self) -> None:
        """Boot the image of a running node on other nodes. Each must end as a device of its own."""
        original, *clones = nodes = self.choose_group_minority()
        async with self.isolate_fault("clones"), self.reserve_nodes("clones", nodes):
            await self.mesh.copy_disks([original], "clone")
            await self.mesh.stop_nodes(clones)
            for node in clones:
                await self.mesh.replace_disk(node, self.mesh.get_backup_path(original, "clone"))
                node.is_image = True
            await asyncio.gather(self.mesh.start_nodes(clones), self.send_jobs_through(nodes, PAUSE_DURATION_S))
        device_ids = [status.get("device_id") for status in await self.mesh.get_statuses(nodes)]
        self.mesh.report_health("clones", "" if len(set(device_ids)) == len(nodes) else f"the device IDs are {device_ids}")

    async def split_in_batches(self) -> None:
        """Move the nodes to a second site in batches. Only the larger site may commit, and in the end it must."""
        nodes = self.generator.sample(self.mesh.nodes, len(self.mesh.nodes))
        async with self.isolate_fault("batches"):
            for share in MOVED_SHARES:
                moved_count = int(share * len(nodes))
                smaller_side, larger_side = sorted((nodes[:moved_count], nodes[moved_count:]), key=len)
                await self.cut_off(smaller_side)
                start = get_time()
                if share == MOVED_SHARES[-1]:
                    await self.wait_until_majority_commits(larger_side)
                await asyncio.sleep(start + BATCH_INTERVAL_S - get_time())
                self.record_fault("partition", start, smaller_side)
            await self.set_drop_filter(nodes, [])

    async def switch_off_overnight(self) -> None:
        """Stop the nodes one by one. Start a random clear majority, and the others once that has committed a job."""
        nodes = self.generator.sample(self.mesh.nodes, len(self.mesh.nodes))
        morning = self.generator.sample(nodes, max(len(nodes) // 2 + 2, round(MORNING_SHARE * len(nodes))))

        async def stop_after(node: Node, delay_s: float) -> None:
            await asyncio.sleep(delay_s)
            await self.mesh.stop_node(node, self.generator.choice([signal.SIGTERM, signal.SIGTERM, signal.SIGKILL]))

        async with self.isolate_fault("evening"), self.reserve_nodes("absence", self.list_other_nodes(morning)):
            outage_start = get_time() + EVENING_DURATION_S / 2
            await asyncio.gather(*(stop_after(node, EVENING_DURATION_S * index / len(nodes)) for index, node in enumerate(nodes)))
            await self.mesh.start_nodes(morning)
            self.record_fault("outage", outage_start, nodes)
            await self.wait_until_majority_commits(morning)
            await asyncio.sleep(PAUSE_DURATION_S)
            await self.mesh.start_nodes(self.list_other_nodes(morning))

    async def pause_workers(self) -> None:
        """Pause all workers but a tenth, and then those too."""
        last_workers = self.generator.sample(self.mesh.nodes, max(1, len(self.mesh.nodes) // 10))
        async with self.suspend_churn(), self.reserve_nodes("pause-workers", self.mesh.nodes):
            for nodes in (self.list_other_nodes(last_workers), last_workers):
                await self.put_setting(nodes, "/v1/execution", {"paused": True})
                await asyncio.sleep(PAUSE_DURATION_S)
            await self.put_setting(self.mesh.nodes, "/v1/execution", {"paused": False})

    def damage_blobs(self, node: Node, written_after: float) -> None:
        for path in node.data_directory.glob("replica/blobs/v1/**/*"):
            with contextlib.suppress(FileNotFoundError):
                if path.is_file() and path.stat().st_mtime > written_after:
                    self.damage_blob(path)

    def damage_blob(self, path: Path) -> None:
        kind, offset = self.generator.choice(["overwrite", "truncate", "delete"]), self.generator.randrange(path.stat().st_size + 1)
        if kind == "delete":
            path.unlink()
            return
        with path.open("r+b") as file:
            file.seek(offset)
            if kind == "truncate":
                file.truncate()
            else:
                file.write(self.generator.randbytes(16))
        os.utime(path, (0, 0))

    async def damage_outputs(self) -> None:
        """Damage each new blob file of a few nodes while jobs with large outputs go through them, and then kill them."""
        nodes = self.choose_group_minority()
        async with self.isolate_fault("damage-outputs"):
            start = get_time()
            while get_time() < start + DAMAGE_DURATION_S:
                job_id, job = self.recorder.create_job_id(), guest.create_job(self.generator, guest.Mode.ECHO, 70000)
                self.recorder.start_client(self.submit_and_poll(job_id, job, self.generator.choice(nodes)))
                await asyncio.sleep(DAMAGE_INTERVAL_S)
                for node in nodes:
                    self.damage_blobs(node, start)
            await asyncio.gather(*(self.cycle_node(node, "damaged-outputs", 0) for node in nodes))

    async def submit_and_poll(self, job_id: str, job: guest.Job, node: Node) -> None:
        if (await self.recorder.put_job(job_id, job, 0, node.endpoint)).spec:
            await self.recorder.poll_until_committed(job_id)
