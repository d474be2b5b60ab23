# One copy of a new program per backhaul

Every member that accepts a saved job needs its program, and fetched it from its predecessor in the group, which is nearly always at another site. A burst of a new program's jobs therefore sent it across a backhaul once per device.

| Option | Verdict |
| --- | --- |
| Prefer a group member of the same site | Not built. A group has about one member per site. |
| One gateway per site | Not built. 125 devices would queue for its uplink. |
| Announce who has a program | Not built. It needs state, and a burst starts before anybody has it. |
| **A tree per site, ranked by a hash of device and digest, and a chain of the roots** | Chosen. Each device derives it from the view, and asks its sources to fetch. |

`BenchmarkNewProgramOnBackhauls` runs 24 jobs of a new 1 MiB program on 96 processes in 8 sites. The figure is all bytes on the backhauls, job traffic and headers included, in copies per receiving site. One run each, on a busy machine:

| Version | Copies |
| --- | --- |
| No relay | 5.7 |
| Relay | 4.7, 3.5 |
| Relay whose downloads leave only a failed source | 1.3 |

I expected the tree to be enough. But a download looks for a faster or less busy source, and found those at other sites. In the last run exactly seven transfers crossed a backhaul. It also missed 10 small jobs of the same submitter, at a load average of 160, which I did not trace.

A slow device high in a tree slows those below it. Takeovers and repair do not use the relay, nor does a mesh whose leader has not yet seen that it has sites. The simulator does not pipeline transfers, so it does not show the gain.
