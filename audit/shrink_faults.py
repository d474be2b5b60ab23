"""Devices that go for good, with the two commands that lower the field size."""

import asyncio

from .field_faults import BATCH_INTERVAL_S, FieldFaultInjector
from .history import get_time
from .mesh import Node

LEAVING_SHARE = 0.6
MAX_LEAVING_COUNT = 30
# The share of the nodes that still run after each batch. The last is between three eighths and a half.
REMAINING_SHARES = (0.85, 0.7, 0.58, 0.45)


class ShrinkFaultInjector(FieldFaultInjector):
    async def lower_field_size(self, node: Node, command: str) -> None:
        exit_code, output = await self.mesh.run_command(node, command)
        self.mesh.report_health(f"{command} on node-{node.index}", output if exit_code else "")

    async def leave_mesh(self) -> None:
        """Kill and erase each node as soon as its `ceres leave` has returned. The others must commit and keep every job."""
        node_count = len(self.mesh.nodes)
        leaving = self.generator.sample(self.mesh.nodes, min(MAX_LEAVING_COUNT, int(LEAVING_SHARE * node_count)))
        remaining = self.list_other_nodes(leaving)
        async with self.isolate_fault("leave"), self.reserve_nodes("leave-command", leaving):
            for node in leaving:
                await self.lower_field_size(node, "leave")
                await self.mesh.stop_node(node)
                await self.mesh.replace_disk(node, None)
            await self.wait_until_majority_commits(remaining)
            await self.mesh.start_nodes(leaving, remaining)

    async def resize_field(self) -> None:
        """Kill over half of the nodes in batches. The others must commit nothing before `ceres resize`, and a job after it."""
        nodes = self.generator.sample(self.mesh.nodes, len(self.mesh.nodes))
        remaining = nodes[: round(REMAINING_SHARES[-1] * len(nodes))]
        absent = self.list_other_nodes(remaining)
        async with self.isolate_fault("resize"), self.reserve_nodes("absence", absent):
            for share in REMAINING_SHARES:
                await self.mesh.stop_nodes(nodes[round(share * len(nodes)) :])
                start = get_time()
                await asyncio.sleep(BATCH_INTERVAL_S)
            self.record_fault("resize-partition", start, remaining)
            await self.lower_field_size(remaining[0], "resize")
            await self.wait_until_majority_commits(remaining)
            await self.mesh.start_nodes(absent)
