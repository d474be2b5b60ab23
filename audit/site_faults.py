"""Cuts that follow sites, split the mesh evenly or open link by link, and the loss of a whole site."""

import asyncio

from .field_faults import BATCH_INTERVAL_S
from .history import get_time
from .mesh import Node
from .shrink_faults import ShrinkFaultInjector

FADING_STEP_COUNT = 20
FADING_STEP_S = 1


class SiteFaultInjector(ShrinkFaultInjector):
    def sort_nodes_by_site(self) -> list[Node]:
        """Return all nodes, site by site in a random order of the sites."""
        site_count = self.mesh.topology.site_count
        ranks = self.generator.sample(range(site_count), site_count)
        return sorted(self.generator.sample(self.mesh.nodes, len(self.mesh.nodes)), key=lambda node: ranks[node.site_index])

    async def hold_partition(self, smaller_side: list[Node]) -> None:
        """Load the smaller side of a complete cut, require a commit on the other unless that is only half, and heal."""
        start, others = get_time(), self.list_other_nodes(smaller_side)
        is_even = len(others) == len(smaller_side)
        await asyncio.gather(
            self.send_jobs_through(smaller_side, self.partition_duration_s),
            self.send_jobs_through(others, self.partition_duration_s) if is_even else self.wait_until_majority_commits(others),
        )
        self.record_fault("partition", start, smaller_side)
        if is_even:
            self.record_fault("partition", start, others)
            self.record_fault("outage", start, self.mesh.nodes)
        await self.set_drop_filter(self.mesh.nodes, [])

    async def split_by_site(self, share: float) -> None:
        """Cut off whole sites, and a part of one more, up to share of the nodes."""
        async with self.isolate_fault("a cut between sites"):
            smaller_side = self.sort_nodes_by_site()[: int(share * len(self.mesh.nodes))]
            await self.cut_off(smaller_side)
            await self.hold_partition(smaller_side)

    async def fade_links(self, share: float) -> None:
        """Break the links between the leader's share of the nodes and the others in a random order, each direction alone."""
        async with self.isolate_fault("fading links"):
            nodes = list(dict.fromkeys(await self.find_leaders() + self.sort_nodes_by_site()))
            smaller_side, others = nodes[: int(share * len(nodes))], nodes[int(share * len(nodes)) :]
            sides = ((smaller_side, others), (others, smaller_side))
            destinations = {node: self.generator.sample(far, len(far)) for near, far in sides for node in near}
            start = get_time()
            for step in range(1, FADING_STEP_COUNT + 1):
                await asyncio.sleep(FADING_STEP_S)
                await asyncio.gather(*(self.set_drop_filter([node], far[: len(far) * step // FADING_STEP_COUNT]) for node, far in destinations.items()))
            self.record_fault("fading", start, smaller_side)
            await self.hold_partition(smaller_side)

    async def destroy_site(self) -> None:
        """Kill one site at once and erase its disks. Each group has most of its members elsewhere, so no job may be lost."""
        if self.mesh.topology.site_count < 4:
            raise ValueError(f"the fault site-loss needs --sites of 4 or more, got {self.mesh.topology.site_count}")
        site_index = self.generator.randrange(self.mesh.topology.site_count)
        nodes = [node for node in self.mesh.nodes if node.site_index == site_index]
        async with self.isolate_fault("site-loss"), self.reserve_nodes("site-loss", nodes):
            await self.mesh.stop_nodes(nodes)
            await asyncio.gather(*(self.mesh.replace_disk(node, None) for node in nodes))
            await self.wait_until_majority_commits(self.list_other_nodes(nodes))
            await asyncio.sleep(BATCH_INTERVAL_S)
            await self.mesh.start_nodes(nodes, self.list_other_nodes(nodes))
