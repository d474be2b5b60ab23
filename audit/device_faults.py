"""Devices that sleep, change addresses, lose power repeatedly, are revoked, or link two sides of a cut."""

import asyncio
import re

from .faults import PAUSE_DURATION_S
from .field_faults import BATCH_INTERVAL_S
from .history import get_time
from .mesh import Node, pause_processes
from .site_faults import SiteFaultInjector

SLEEP_DURATION_S = 30
POWER_CUT_COUNT = 4
MAX_UPTIME_S = 5
KEY_OFFSET = 16


class DeviceFaultInjector(SiteFaultInjector):
    async def suspend_nodes(self) -> None:
        """Stop the leader and 30% of the nodes until long after their eviction. Requests wait in their sockets when they continue."""
        async with self.isolate_fault("sleep"):
            nodes = list(dict.fromkeys(await self.find_leaders() + self.choose_nodes(0.3)))
            async with self.reserve_nodes("absence", nodes):
                with pause_processes(nodes):
                    await asyncio.sleep(SLEEP_DURATION_S - 1)
                    await self.send_jobs_through(nodes, 1)
            await self.send_jobs_through(nodes, PAUSE_DURATION_S)

    async def rotate_addresses(self) -> None:
        """Restart 40% of the nodes, each at the address of another, as after a router's restart."""
        async with self.isolate_fault("new-addresses"):
            nodes = self.choose_nodes(0.4)
            async with self.reserve_nodes("absence", nodes):
                await self.mesh.stop_nodes(nodes)
                self.mesh.report_replaced_disks(nodes)
                directories = [node.data_directory for node in nodes]
                for node, directory in zip(nodes, directories[1:] + directories[:1]):
                    node.data_directory = directory
                await self.mesh.start_nodes(nodes)

    async def repeat_power_cuts(self) -> None:
        """Kill all nodes several times, each time before they have recovered."""
        async with self.isolate_fault("power-cuts"):
            async with self.reserve_nodes("outage", self.mesh.nodes):
                for index in range(POWER_CUT_COUNT):
                    await asyncio.sleep(self.generator.uniform(0, MAX_UPTIME_S) if index else 0)
                    await self.mesh.stop_nodes(self.mesh.nodes)
                    await self.mesh.start_nodes(self.mesh.nodes)
            await self.wait_until_majority_commits(self.mesh.nodes)

    async def revoke_nodes(self) -> None:
        """Revoke running nodes, which count as a minority after the views have spread. Then join them as new devices."""
        async with self.isolate_fault("revoke"):
            ids = {node: status.get("device_id", "") for node, status in zip(self.mesh.nodes, await self.mesh.get_statuses(self.mesh.nodes))}
            # The second half of an ID names its key, which clones share.
            keys = sorted({device_id[KEY_OFFSET:] for device_id in ids.values() if device_id})
            key_flag = f"--admin-key={self.mesh.directory}/admin-key"
            nodes: list[Node] = []
            for key in self.generator.sample(keys, len(keys)):
                holders = [node for node, device_id in ids.items() if device_id[KEY_OFFSET:] == key]
                if len(holders) > 1:
                    exit_code, output = await self.mesh.run_command(self.list_other_nodes(holders)[0], "revoke", ids[holders[0]], key_flag)
                    self.mesh.report_health("revoke", "" if exit_code and ids[holders[1]] in output else f"no refusal names the other clones: {output}")
                if len(nodes) + len(holders) <= len(self.mesh.founders):
                    nodes += holders
            others = self.list_other_nodes(nodes)
            async with self.reserve_nodes("revoke", nodes):
                device_ids = {ids[node] for node in nodes}
                exit_code, output = await self.mesh.run_command(others[0], "revoke", *sorted(device_ids), key_flag)
                # The mesh may still know former IDs of these nodes. The refusal lists them, and the command must name them too.
                former_ids = {found for node in nodes for found in re.findall(f"[0-9a-f]{{{KEY_OFFSET}}}{ids[node][KEY_OFFSET:]}", output)} - device_ids
                if exit_code and former_ids:
                    exit_code, output = await self.mesh.run_command(others[0], "revoke", *sorted(device_ids | former_ids), key_flag)
                self.mesh.report_health("revoke", output if exit_code else "")
                await self.send_jobs_through(nodes, 3)
                start = get_time()
                await self.send_jobs_through(nodes, PAUSE_DURATION_S)
                self.record_fault("revoked-partition", start, nodes)
                await self.mesh.stop_nodes(nodes)
                await asyncio.gather(*(self.mesh.replace_disk(node, None) for node in nodes))
                await self.mesh.start_nodes(nodes, others)

    async def split_with_bridge(self) -> None:
        """Cut 40% of the nodes off from the others, except from the leader, which reaches both sides."""
        async with self.isolate_fault("bridge"):
            nodes = self.list_other_nodes((await self.find_leaders())[:1])
            smaller_side = self.generator.sample(nodes, len(self.mesh.nodes) * 2 // 5)
            larger_side = [node for node in nodes if node not in smaller_side]
            await asyncio.gather(self.set_drop_filter(smaller_side, larger_side), self.set_drop_filter(larger_side, smaller_side))
            async with self.reserve_nodes("bridge", smaller_side):
                await asyncio.gather(self.send_jobs_through(nodes, self.partition_duration_s), self.wait_until_majority_commits(larger_side))
            await self.set_drop_filter(nodes, [])

    async def stop_largest_holders(self) -> None:
        """Kill the quarter of the nodes with the most shards. With stable nodes, that takes whole groups."""
        async with self.isolate_fault("stable-outage"):
            shard_counts = {node: status.get("held_shards", 0) for node, status in zip(self.mesh.nodes, await self.mesh.get_statuses(self.mesh.nodes))}
            nodes = sorted(shard_counts, key=shard_counts.__getitem__, reverse=True)[: len(shard_counts) // 4]
            async with self.reserve_nodes("absence", nodes):
                await self.mesh.stop_nodes(nodes)
                await asyncio.sleep(2 * BATCH_INTERVAL_S)
                await self.mesh.start_nodes(nodes)
