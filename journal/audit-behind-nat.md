# The audit behind real NAT

**Problem.** Relays, gateways, holes and WebSockets had been tested in the simulator, and in network namespaces without load. Nothing checked P1 to P5 while they failed.

## How the recorder reaches the nodes

| Option | Verdict |
| --- | --- |
| A management interface on each node | Not built. The node would see a second subnet that all devices share, which is the path that the test must lack. |
| `nsenter` and a command for each request | Not built. A process for each request distorts the times. |
| **The recorder enters a node's namespace to create each socket** | The API stays on loopback, and the whole checker works unchanged. Python 3.11 needs `ctypes` for `setns`. |

Faults that use the drop filter name mesh addresses, which a NAT hides and which repeat in every camp. So cuts are made at the routers.

## Results

Each run has 22 members in five sites, all 17 faults and 10 clients a second, on a busy machine.

| Commit | Saved jobs | Result |
| --- | --- | --- |
| `c613940` | 4,425 | Queued sheets and closures were late, because [resent sheets listed their day](audit-on-a-starved-machine.md). After `restart-relays`, the camp without UDP took 23 s to commit, and over 60 s to copy its shards. |
| `9ed3546`, few sheets | 4,976 | After `restart-relays`, that camp stayed cut off for 200 s, until a device from another camp moved in. An idle mesh of twelve showed it at its second restart. |
| `725371c` | 3,011 | Every check held. Since `36c0fa6`, the idle mesh's camp returned within 11 s after each of four restarts. |

The first run also failed `P1 durability` for one job, which was the audit's mistake. A submission timed out, got a correct 404 in the final reads, and committed afterwards. The final listing showed it, and nothing read it again. Now the audit does.
