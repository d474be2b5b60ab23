# One slow uplink delayed the transfers of the fast members

**Found by** an independent test that checks client histories. 0.2.0 did not have it.

**Symptom.** With one member of five at 1 Mbit/s and 6 outputs of 60 KB a second, the fast members refused 184 of 420 jobs, a saved job stayed pending for 68 s, and reads took 58 s.

**Cause.** The [fix for slow links](blob-livelock-on-slow-links.md) stretches a download's polls with its source's reply delay, and every timeout counts polls. So the slower a source, the later its receivers left it, and more of them piled up there. A read joins such a download.

**Fix.** A download whose source answers after more than 200 ms also measures its other sources, with one probe per device every 2 s. It moves at once to one that has or is receiving the blob, does not depend on the slow one, and answers a third and 150 ms sooner. That delay counts against the former source for 10 s, and a source in use is probed every 0.5 s; without both, one run in two still refused 1% of 12 jobs a second beside a member at 2 Mbit/s. The timeouts stay stretched, which is right if no source is faster. Relayed downloads keep their source.

A deadline on the read was not added. A committed job's answer includes its output, also without `wait`, so a deadline would fail reads on links that are slow for everyone.

The slow member's own outputs then still took up to 47 s: their delay-based controllers yielded to the acknowledgements that it sends as a receiver. A small foreground upload now gets a pace and a receiver's window of at least 4 chunks per round trip. The window alone gained nothing.

**Tests.** `TestSlowForwarderDoesNotDelayFastReceivers`, from 128 kbit/s to 2 Mbit/s and at round trips of 50 and 300 ms: its slowest fetch took up to 282 s before, and takes 9 s. `TestSlowDeviceUploadsWhileItReceives`.

Real nodes with one slow member and outputs of 60 KB refused nothing. The longest time for which a saved job was pending, measured before the window's minimum was added (five runs after it took 0 to 9 s):

| Members | Slow uplink | Jobs a second | Now | 0.2.0 |
| --- | --- | --- | --- | --- |
| 5 | 128 kbit/s | 2 | 1 s | 1 s |
| 3 | 256 kbit/s | 3 | 1 to 17 s (6 runs) | 0 to 6 s (6 runs) |
| 5 | 256 kbit/s | 2 | 2 s | 3 s |
| 5 | 512 kbit/s | 4 | 1 s | 1 s |
| 5 | 1 Mbit/s | 6 | 1 s | 1 s |
| 7 | 1 Mbit/s | 6 | 1 s | 1 s |
| 5 | 2 Mbit/s | 12 | 6 s | 3 s |

**Limit.** At a round trip of 300 ms, 12 blobs a second exceed the window for small blobs. The slowest fetch then took about 15 s on equal links, and 34 s with one member at 2 Mbit/s (70 s before).
