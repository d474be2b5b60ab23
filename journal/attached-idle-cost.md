# The cost of an idle attached device

## Problem

The target is 25 B/s, 4 radio wake-ups a minute and 15 MiB. Counters on loopback showed 3 exchanges a minute, so only the memory seemed open. A capture on a bridge showed 5: Linux doubts a neighbour after 15 to 45 s without a confirmation, which UDP never gives, and probes it 5 s after the next datagram. Both ends do that.

All runs are of 320 s, in network namespaces, beside five members, on a busy machine. Each has a device with a worker, one without, and a sender.

## Wake-ups

| Option | Wake-ups a minute | B/s, and a sender's |
| --- | --- | --- |
| Before, 7 captures | 4.5 to 5.8, mean 5.0 | 17 to 19; 23 |
| A keepalive of 30 s | Not run: many NATs drop a mapping after 30 s | |
| **`MSG_CONFIRM` after each answered keepalive**, 12 captures | 3.2 to 5.1, mean 3.7 | 15 to 18; 21 to 22 |

The proxy confirms only keepalives and not searches, so a wrong ARP entry still expires. The probes that remain fit a kernel that has drawn a reachable time under 20 s, which it does for a sixth of the time: they then follow every second keepalive. The process's threads wake 50 to 85 times a minute, mostly for the keepalive and the sheets' timer; that was not reduced.

## Memory

Five sixths of the resident set were pages of the executable that the start had touched. After a collection that follows two idle minutes, the process now unmaps those that equal the file. That frees nothing by itself, but the system evicts unmapped pages first.

| Executable on | Before | After | With `debug.FreeOSMemory` too |
| --- | --- | --- | --- |
| tmpfs, pages of 4 KiB | 33 MiB | 15.5 to 16.4 MiB | 15.3 to 17.2 MiB; rejected |
| ext4 with large folios, pages of 2 MiB | 45 MiB | 33 to 41 MiB | |

Anonymous memory is 5 to 6 MiB throughout. The other 10 MiB are the pages that a keepalive and the timers touch, each fault mapping 64 KiB. So the resident set misses the target by 1 MiB at best. No phone was measured.

## Many devices at once

In `TestAttachedDevicesAppearWithoutAViewChange`, 10,000 simulated devices attach to 40 members in 30 s and go off again, and the epoch stays the same. In the scenario `routed-region` with 12,500 devices, the morning has 27 views in 30 s, as the day and the night have from the members' churn.
