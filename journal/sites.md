# Sites

## Problem

With 1,000 simulated devices in 8 sites (`ceres-sim run backhaul --rate 42`), an ordinary hour took 4.3 Mbit/s of each 10 Mbit/s backhaul, and 3.9 of that was rounds. Subtrees were ranges of device IDs, so seven of eight calls and replies crossed a backhaul. Forming took 71 s with 37% of the datagrams dropped: every queued joiner asked two random members and the founder each second, and fetched each view from whichever answered last.

## How a device knows its site

| Option | Verdict |
| --- | --- |
| Measure: join the site of any member within 20 ms, or found one | Not built. It works on any addressing, but sites that form at once must merge, each change is a view change, and on uniform links every device probes for ever. |
| A label only | Needs set-up on 4,000 devices. |
| The address prefix, with a label that overrides it | Chosen. A backhaul is a router, so each camp has its own subnet or NAT address. It needs no state and no agreement beyond the view. |

No prefix length is assumed. The sorted members are split at their first differing bit until each part fits a subtree. It fails where camps are bridged into one DHCP pool; then the traffic is as before, until `--site` is set. Camps of 20 in a mesh of 4,000 share subtrees of up to 64, so most of their members are still reached across a backhaul. A third level would fix that, and was not built.

## Results

One run each, seed 1.

| Change | Forming | Mbit/s per backhaul at 42 jobs/s: mean, busiest | p50, p99 in ms |
| --- | --- | --- | --- |
| Before | 71 s | 4.37, 5.02 | 224, 619 |
| Subtrees by address, of up to 2√N | 29.5 s | 0.49, 0.86 | not recorded |
| Joiners ask their nearest member | 21.5 s | 0.42, 0.84 | 153, 446 |

The `headline` scenario, which has no sites, went from 207 and 458 ms to 207 and 428 ms. The busiest backhaul is the leader's. What is left of p99 is the wait for dead group members and for lost datagrams, not queueing.

## Slow links

A round ends after a second, or with its view, so a member with a round trip of 1.1 s missed every one and was evicted 12 times in 90 s. Longer rounds would delay all evictions, and counting any message as a sign of life would keep a member that can only send. The leader now pings up to 32 silent members after each round. A ping waits for its view like any message, so the pong proves that both directions and the views work, however late it comes.

The opposite fault showed in `partition-70-30` with 1,000 processes on a starved machine: six dead members stayed in the view for four minutes. A round without a quorum after one second cleared all silence, and a quorum at the last moment counted for none, so with slow rounds nobody was ever evicted. A simulated mesh with round trips of 700 ms does the same. Every round that reaches a quorum now counts for at least a quarter of a second, which the pings make safe.

## On real processes

`ceres chaos backhaul --nodes 1000 --backhaul 10`, alternated three times. With the site changes alone (`939187b`), the burst of 2,000 jobs/s committed 40, 171 and 240 a second, and the median was still 5.9 to 8.7 s afterwards. With congestion control (`f2f47ce`) it committed 1,031, 1,070 and 1,174, and the median afterwards was 0.17 s. So locality let the mesh form, but did not prevent the collapse.

The headline load on 50 machines, every link shaped, alternated with 0.1.0 (p50/p99 in ms):

| | Run 1 | Run 2 | Run 3 | CPU per job |
| --- | --- | --- | --- | --- |
| `2bec1dc` | 226/440 | 242/459 | 238/461 | 13.6 to 14.3 ms |
| `f2f47ce` | 240/466 | 256/525 | 246/481 | 14.8 to 15.2 ms |

That is about 5% slower, and I have not isolated the cause. The candidates are the sync for marks, the larger subtrees and the congestion reports. The figure of 167/368 ms that was published for 0.1.0 came from a founder without a shaped link.
