"""Faults of relays, gateways and routers, in a mesh that was started with --nat."""

import asyncio
import json
from collections import Counter

from .faults import PAUSE_DURATION_S
from .history import get_time
from .mesh import Node, pause_processes
from .nat import PUBLIC_NODE_COUNT, Camp, NATTopology
from .output_faults import OutputFaultInjector

GATEWAY_COUNT = 3


class NATFaultInjector(OutputFaultInjector):
    @property
    def topology(self) -> NATTopology:
        assert isinstance(self.mesh.topology, NATTopology)
        return self.mesh.topology

    def list_camp_nodes(self, camp: Camp) -> list[Node]:
        return [node for node in self.mesh.nodes + self.mesh.attached_nodes if node.site_index == self.topology.camps.index(camp) + 1]

    async def require_commits_in_each_site(self) -> None:
        """Each site of a connected mesh is part of its majority."""
        sites = [self.mesh.nodes[:PUBLIC_NODE_COUNT], *map(self.list_camp_nodes, self.topology.camps)]
        running_sites = [[node for node in site if node.process and not node.pause_count] for site in sites]
        await asyncio.gather(self.send_jobs_through(self.mesh.nodes, PAUSE_DURATION_S), *map(self.wait_until_majority_commits, filter(None, running_sites)))

    async def rank_relays(self, nodes: list[Node]) -> list[Node]:
        """Return nodes, ordered by the number of paths that have them as the first relay."""
        counts: Counter[str] = Counter()
        for response in await asyncio.gather(*(self.recorder.send(node.endpoint, "GET", "/v1/peers") for node in self.mesh.nodes)):
            counts.update(peer.get("relay_id") for peer in json.loads(response.body or "{}").get("peers", []))
        device_ids = {node: status.get("device_id", "") for node, status in zip(nodes, await self.mesh.get_statuses(nodes))}
        return sorted(nodes, key=lambda node: counts[device_ids[node]], reverse=True)

    async def hold_outage(self, kind: str, nodes: list[Node]) -> None:
        async with self.reserve_nodes(kind, nodes):
            await self.mesh.stop_nodes(nodes)
            await self.require_commits_in_each_site()
            await self.mesh.start_nodes(nodes)

    async def kill_relay(self) -> None:
        async with self.isolate_fault("kill-relay"):
            await self.hold_outage("kill-relay", (await self.rank_relays(self.mesh.nodes[:PUBLIC_NODE_COUNT]))[:1])

    async def pause_relay(self) -> None:
        async with self.isolate_fault("pause-relay"):
            nodes = (await self.rank_relays(self.mesh.nodes[:PUBLIC_NODE_COUNT]))[:1]
            async with self.reserve_nodes("pause-relay", nodes):
                with pause_processes(nodes):
                    await self.require_commits_in_each_site()

    async def kill_gateways(self) -> None:
        async with self.isolate_fault("kill-gateways"):
            members = [node for node in self.list_camp_nodes(self.generator.choice(self.topology.camps)) if not node.is_attached]
            await self.hold_outage("kill-gateways", (await self.rank_relays(members))[: min(GATEWAY_COUNT, len(members) - 1)])

    async def restart_relays(self) -> None:
        """Without a public node, only holes that are open connect the camps."""
        nodes = self.mesh.nodes[:PUBLIC_NODE_COUNT]
        async with self.isolate_fault("restart-relays"):
            async with self.reserve_nodes("outage", nodes):
                await self.mesh.stop_nodes(nodes)
                await asyncio.sleep(self.partition_duration_s)
                await self.mesh.start_nodes(nodes)
            await self.require_commits_in_each_site()

    async def change_public_hosts(self, share: float) -> None:
        camps = self.generator.sample(self.topology.camps, max(1, int(share * len(self.topology.camps))))
        async with self.isolate_fault("a new public address"), self.reserve_nodes("new-public-address", []):
            for camp in camps:
                self.topology.assign_public_host(camp)
            await self.require_commits_in_each_site()

    async def block_udp(self) -> None:
        camp = self.generator.choice([camp for camp in self.topology.camps if camp.kind != "udp-blocked"])
        async with self.isolate_fault("block-udp"), self.reserve_nodes("block-udp", self.list_camp_nodes(camp)):
            camp.block_udp(True)
            await asyncio.sleep(PAUSE_DURATION_S)  # A request that is under way may still commit over UDP.
            await self.require_commits_in_each_site()
            await self.mesh.wait_until_ready("while UDP is blocked", self.mesh.nodes)
            camp.block_udp(False)

    async def disconnect_camp(self) -> None:
        """Disconnect a camp that is a minority, and connect it again with a new public address."""
        camp = self.generator.choice(self.topology.camps)
        nodes = self.list_camp_nodes(camp)
        async with self.isolate_fault("camp-cut"):
            camp.set_connected(False)
            start = get_time()
            await asyncio.gather(self.send_jobs_through(nodes, self.partition_duration_s), self.wait_until_majority_commits(self.list_other_nodes(nodes)))
            self.record_fault("partition", start, nodes)
            self.topology.assign_public_host(camp)
            camp.set_connected(True)
            await self.require_commits_in_each_site()

    async def swap_camps(self) -> None:
        """Move one running node of each camp to the next, where it takes the private address of the node that has left."""
        camps = self.topology.camps
        nodes = [self.generator.choice(self.list_camp_nodes(camp)) for camp in camps]
        async with self.isolate_fault("roaming"), self.reserve_nodes("roaming", nodes):
            for index, node in enumerate(nodes, 1):
                self.topology.move_node(node.index, camps[index % len(camps)])
                node.site_index = 1 + index % len(camps)
            await asyncio.gather(*(self.wait_until_majority_commits([node]) for node in nodes), self.send_jobs_through(nodes, PAUSE_DURATION_S))
