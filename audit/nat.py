"""Two public nodes, and camps behind the kernel's NAT that all use one private subnet. Each node and router has a network namespace."""

import itertools
from dataclasses import dataclass, field

from .namespaces import NAMESPACES_BY_ENDPOINT, Namespace
from .topology import API_PORT, MESH_PORT, Topology

PUBLIC_NODE_COUNT = 2
PUBLIC_SUBNET, CAMP_SUBNET = "192.0.2", "192.168.1"
FIRST_ROUTER_HOST = 16
MAPPING_TIMEOUT_S = 30
# The camps take these kinds in turn.
CAMP_KINDS = ("preserving", "random-ports", "preserving", "udp-blocked")
RULESET = """flush ruleset
table ip router {{
    chain postrouting {{ type nat hook postrouting priority 100; oifname wan masquerade {masquerade_flags}; }}
    chain input {{ type filter hook input priority 0; iifname wan ct state new drop; }}
    chain forward {{ type filter hook forward priority 0; iifname wan ct state new drop; {udp_rule} }}
}}
"""


class Camp:
    def __init__(self, kind: str) -> None:
        self.kind = kind
        self.router = Namespace()
        self.router.configure("link add lan up type bridge mcast_snooping 0", f"address add {CAMP_SUBNET}.1/24 dev lan")
        self.block_udp(kind == "udp-blocked")
        timeouts = [f"net.netfilter.nf_conntrack_udp_timeout{suffix}={MAPPING_TIMEOUT_S}" for suffix in ("", "_stream")]
        self.router.run_command("sysctl", "--write", "net.ipv4.ip_forward=1", *timeouts)

    def block_udp(self, is_blocked: bool) -> None:
        ruleset = RULESET.format(masquerade_flags="random" if self.kind == "random-ports" else "", udp_rule="ip protocol udp drop;" if is_blocked else "")
        self.router.run_command("nft", "--file", "-", stdin=ruleset)

    def set_connected(self, is_connected: bool) -> None:
        """The NAT keeps its mappings while it is disconnected."""
        self.router.run_command("sysctl", "--write", f"net.ipv4.ip_forward={int(is_connected)}")

    def set_public_host(self, host: str) -> None:
        """Linux drops the NAT's mappings with the old address."""
        self.router.configure("address flush dev wan", f"address add {host}/24 dev wan")


@dataclass(frozen=True)
class NATTopology(Topology):
    """Site 0 has the public nodes, and site i is camps[i - 1]. No namespace has a route out of this network."""

    camps: list[Camp] = field(default_factory=list)
    namespaces: list[Namespace] = field(default_factory=list)
    router_hosts: "itertools.cycle[int]" = field(default_factory=lambda: itertools.cycle(range(FIRST_ROUTER_HOST, 255)))

    def get_site_index(self, node_index: int) -> int:
        return 0 if node_index < PUBLIC_NODE_COUNT else 1 + (node_index - PUBLIC_NODE_COUNT) % (self.site_count - 1)

    def get_host(self, node_index: int) -> str:
        return f"127.0.1.{node_index + 1}"

    def format_link(self, node_index: int) -> str:
        return f"{self.choose_site_link(node_index)},local={CAMP_SUBNET}.0/24"

    def list_network_flags(self, node_index: int, peer_indexes: list[int]) -> list[str]:
        """As in docs/networks.md, each node has local discovery and the public nodes as its peers."""
        return [f"--listen=:{MESH_PORT}", *(f"--peer={PUBLIC_SUBNET}.{index + 1}:{MESH_PORT}" for index in range(PUBLIC_NODE_COUNT) if index != node_index)]

    def assign_public_host(self, camp: Camp) -> None:
        camp.set_public_host(f"{PUBLIC_SUBNET}.{next(self.router_hosts)}")

    def connect_node(self, node_index: int, camp: Camp) -> None:
        """The camps number their hosts alike, so that one private address means another device in each."""
        ports = camp.router.run_command("ip", "-brief", "link")
        host_number = next(number for number in itertools.count(10) if f"host{number}@" not in ports)
        camp.router.configure(f"link add host{host_number} up master lan type veth peer name eth0 netns {self.namespaces[node_index].path}")
        self.namespaces[node_index].configure(
            "link set eth0 up", f"address add {CAMP_SUBNET}.{host_number}/24 dev eth0", f"route add default via {CAMP_SUBNET}.1"
        )

    def move_node(self, node_index: int, camp: Camp) -> None:
        self.namespaces[node_index].configure("link delete eth0")
        self.connect_node(node_index, camp)

    def create_network(self) -> None:
        if self.site_count < 2 or self.node_count > 240:
            raise ValueError(f"--nat needs --sites of 2 or more and at most 240 nodes, got {self.site_count} and {self.node_count}")
        internet = Namespace()
        internet.configure("link add internet up type bridge mcast_snooping 0")
        for index in range(self.site_count - 1):
            self.camps.append(camp := Camp(CAMP_KINDS[index % len(CAMP_KINDS)]))
            internet.configure(f"link add camp{index} up master internet type veth peer name wan netns {camp.router.path}")
            camp.router.configure("link set wan up")
            self.assign_public_host(camp)
        for index in range(self.node_count):
            self.namespaces.append(namespace := Namespace())
            NAMESPACES_BY_ENDPOINT[f"{self.get_host(index)}:{API_PORT}"] = namespace
            if index < PUBLIC_NODE_COUNT:
                internet.configure(f"link add public{index} up master internet type veth peer name eth0 netns {namespace.path}")
                namespace.configure("link set eth0 up", f"address add {PUBLIC_SUBNET}.{index + 1}/24 dev eth0")
            else:
                self.connect_node(index, self.camps[self.get_site_index(index) - 1])
