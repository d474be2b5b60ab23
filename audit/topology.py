"""The addresses and links of a local mesh: one site, or several behind shared backhauls."""

import ipaddress
import json
import os
import subprocess
from dataclasses import dataclass

FIELD_LINK = "delay=25ms,jitter=5ms,loss=1%"
SITE_LINK = "delay=3ms,jitter=1ms,remote-delay=25ms,remote-jitter=5ms,remote-loss=1%"
# The other sites add 25 ms to the round trip.
SATELLITE_LINK = "delay=3ms,jitter=1ms,remote-delay=575ms,remote-jitter=20ms,remote-loss=1%"
BACKHAUL_QUEUE_TIME_S = 0.1
SUBNET_HOST_BITS = 8
MESH_PORT = 17420
API_PORT = 17421


@dataclass(frozen=True)
class Topology:
    node_count: int
    site_count: int = 1
    # The sites have --site labels, and address ranges so small that several share a /24.
    has_labels: bool = False
    # The last site is behind a satellite.
    has_satellite: bool = False

    def get_site_range(self, site_index: int) -> ipaddress.IPv4Network:
        host_bits = max(0 if self.has_labels else SUBNET_HOST_BITS, (self.node_count // self.site_count + 2).bit_length())
        # The /16 depends on the process ID, so that concurrent audits use different addresses.
        first_address = ipaddress.IPv4Address(f"127.{40 + os.getpid() % 200}.0.0") + (site_index << host_bits)
        return ipaddress.IPv4Network((first_address, 32 - host_bits))

    def get_site_index(self, node_index: int) -> int:
        return node_index % self.site_count

    def get_host(self, node_index: int) -> str:
        return str(self.get_site_range(self.get_site_index(node_index))[node_index // self.site_count + 1])

    def format_link(self, node_index: int) -> str:
        return f"{self.choose_site_link(node_index)},local={self.get_site_range(self.get_site_index(node_index))}" if self.site_count > 1 else FIELD_LINK

    def choose_site_link(self, node_index: int) -> str:
        return SATELLITE_LINK if self.has_satellite and self.get_site_index(node_index) == self.site_count - 1 else SITE_LINK

    def list_network_flags(self, node_index: int, peer_indexes: list[int]) -> list[str]:
        peers = [f"--peer={self.get_host(index)}:{MESH_PORT}" for index in peer_indexes]
        return [f"--listen={self.get_host(node_index)}:{MESH_PORT}", "--no-discovery", *peers]

    def create_backhauls(self, bits_per_second: float) -> None:
        """Pass each site's UDP traffic to the other sites through one tail-drop queue of the loopback interface."""
        if self.site_count < 2 or json.loads(subprocess.check_output(["ip", "-json", "link", "show", "up"])) not in ([], [{}]):
            raise ValueError("--backhaul needs --sites of 2 or more, and a new network namespace: start the audit with `unshare --net`")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        commands = ["qdisc add dev lo root handle 1: htb direct_qlen 100000"]
        for index in range(self.site_count):
            class_id, site_range = f"1:{index + 1}", self.get_site_range(index)
            commands += [
                f"class add dev lo parent 1: classid {class_id} htb rate {bits_per_second:.0f}bit burst 32k quantum 1500",
                f"qdisc add dev lo parent {class_id} bfifo limit {bits_per_second / 8 * BACKHAUL_QUEUE_TIME_S:.0f}",
                f"filter add dev lo parent 1: protocol ip prio 1 u32 match ip src {site_range} match ip dst {site_range} flowid 1:0",
                f"filter add dev lo parent 1: protocol ip prio 2 u32 match ip protocol 17 0xff match ip src {site_range} flowid {class_id}",
            ]
        subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def summarize_backhauls() -> str:
    queues = [queue for queue in json.loads(subprocess.check_output(["tc", "-statistics", "-json", "qdisc", "show", "dev", "lo"])) if queue["kind"] == "bfifo"]
    return f"the backhauls carried {sum(queue['packets'] for queue in queues)} datagrams and dropped {sum(queue['drops'] for queue in queues)}"
