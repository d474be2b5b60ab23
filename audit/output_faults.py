"""Large outputs that are lost on every holder, compete for one ID, or find no space."""

import asyncio
import contextlib

from . import guest
from .checker import COMMIT_DEADLINE_S
from .device_faults import DeviceFaultInjector
from .faults import PAUSE_DURATION_S
from .history import get_time
from .mesh import Node, pause_processes
from .recorder import RETRY_DELAY_S

LOST_OUTPUT_SIZES = (40_000, 70_000, 300_000, 1_000_000, 2_000_000)
RIVAL_COUNT = 3
HOT_CLIENT_COUNT = 20
DISK_BUDGET_MIB = 64
# The budget counts this file, and no release deletes it.
FILLER_PATH, FILLER_SIZE = "replica/store/filler", 56 << 20
# A device begins to hand its shards over after 30 s.
FULL_DISK_DURATION_S = 50


class OutputFaultInjector(DeviceFaultInjector):
    def destroy_copies(self, job: guest.Job) -> None:
        digest = job.expected_result.split()[-1]
        for node in self.mesh.nodes:
            with contextlib.suppress(FileNotFoundError):
                self.damage_blob(node.data_directory / "replica/blobs/v1" / digest)

    async def resubmit_until_readable(self, job_id: str, job: guest.Job, node: Node) -> None:
        """Resubmit on node and on a random one, beside a submission of another input."""
        deadline = get_time() + COMMIT_DEADLINE_S
        while True:
            rival = guest.create_job(self.generator, guest.Mode.ECHO, 40_000)
            await asyncio.gather(*(self.recorder.put_job(job_id, *call) for call in [(job, 20, node.endpoint), (job, 20, ""), (rival, 0, "")]))
            call = await self.recorder.read_job(job_id, operation="output")
            if call.status == 200 or get_time() > deadline:
                break
            await asyncio.sleep(RETRY_DELAY_S)
        self.mesh.report_health(f"the lost output of {job_id}", "" if call.status == 200 else f"{call.status} {call.error_message} after resubmissions")

    async def lose_outputs(self) -> None:
        """The final reads show whether a recomputed output has reached its group, because the resubmitter is erased."""
        jobs = {self.recorder.create_job_id(): guest.create_job(self.generator, guest.Mode.ECHO, size) for size in LOST_OUTPUT_SIZES}
        async with self.isolate_fault("lose-outputs"):
            await asyncio.gather(*(self.recorder.submit_with_retries(job_id, job, 20) for job_id, job in jobs.items()))
            await asyncio.sleep(PAUSE_DURATION_S)  # The last members of each group fetch their copies.
            with pause_processes(self.mesh.nodes):
                for job in jobs.values():
                    self.destroy_copies(job)
            resubmitter = self.generator.choice(self.mesh.nodes)
            await asyncio.gather(*(self.resubmit_until_readable(job_id, job, resubmitter) for job_id, job in jobs.items()))
            await asyncio.sleep(PAUSE_DURATION_S)
            await self.cycle_node(resubmitter, "empty-disk", 0)

    async def race_large_outputs(self) -> None:
        """For each size, submit three inputs under one ID and read it from many clients, and kill the first submitter meanwhile."""
        async with self.isolate_fault("hot-ids"):
            for size in LOST_OUTPUT_SIZES:
                job_id, (first_node,) = self.recorder.create_job_id(), self.choose_nodes(0)
                jobs = [guest.create_job(self.generator, guest.Mode.ECHO, size) for _ in range(RIVAL_COUNT)]
                self.recorder.start_client(self.submit_and_poll(job_id, jobs[0], first_node))
                for index in range(HOT_CLIENT_COUNT):
                    if index < 2 * RIVAL_COUNT:
                        self.recorder.start_client(self.recorder.submit_with_retries(job_id, jobs[index % RIVAL_COUNT], self.generator.choice([0, 20])))
                    self.recorder.start_client(self.recorder.read_job(job_id, 3, operation="output" if index % 5 == 0 else "get"))
                    await asyncio.sleep(0.05)
                await self.cycle_node(first_node, "kill", 2)

    async def set_disk_full(self, node: Node, is_full: bool) -> None:
        await self.mesh.stop_node(node)
        path = node.data_directory / FILLER_PATH
        if is_full:
            path.write_bytes(bytes(FILLER_SIZE))
        else:
            path.unlink()
        node.disk_budget_mib = DISK_BUDGET_MIB if is_full else 0
        await self.mesh.start_node(node)

    async def fill_disks(self) -> None:
        """Leave 40% of the nodes without space, erase another while they hand their shards over, and give the space back."""
        async with self.isolate_fault("full-disks"):
            nodes = self.choose_nodes(0.4)
            async with self.reserve_nodes("full-disks", nodes):
                for node in nodes:
                    await self.set_disk_full(node, True)
                await self.send_jobs_through(self.mesh.nodes, FULL_DISK_DURATION_S)
                await self.cycle_node(self.choose_nodes(0)[0], "empty-disk", 0)
                await self.wait_until_majority_commits(self.list_other_nodes(nodes))
                await self.send_jobs_through(self.mesh.nodes, PAUSE_DURATION_S)
                for node in nodes:
                    await self.set_disk_full(node, False)
