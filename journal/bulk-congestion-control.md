# Congestion control for large payloads

## Problem

T9 asks for 8 MiB at a whole group within 7 s on field links (25 ms, 5 ms jitter, 1% loss, 20 Mbit/s), while small messages from the same device stay fast. With headers the bytes need 3.7 s. A controller that reads random loss as congestion cannot reach that, and one that ignores congestion queues quorum messages behind chunks on any link without priorities.

## Method

Every option ran in the real exchange code, in virtual time, over a first-in-first-out uplink with a 1 s buffer. Figures are medians of five seeds. All options are in commit 7a6784c: `go test -tags experiment -run Compare -v ./internal/node/blob`. Parallel streams are the blob cut into equal parts, each with its own window. The loss-based option is Reno; CUBIC was not built.

"Late share" is the part of a shared uplink that a transfer gets from 1.5 s to 3 s after it joins another; 50% is fair. "Queue" is the wait at the sender's uplink.

| Option | One hop | Chain of 8 | Queue, median / p99 | Queue without loss, median | Queue at 5 Mbit/s, median | Late share, one / two senders |
| --- | --- | --- | --- | --- | --- | --- |
| Reno | 36.4 s | 46.0 s | 0 / 1 ms | 462 ms | 0 ms | 63% / 61% |
| 4 Reno streams | 9.7 s | 13.2 s | 0 / 109 ms | 647 ms | 40 ms | – / 54% |
| 8 Reno streams | 5.8 s | 8.1 s | 0 / 366 ms | 589 ms | 174 ms | – / 70% |
| 16 Reno streams | 5.1 s | 6.0 s | 90 / 762 ms | 636 ms | 405 ms | – / 76% |
| Fixed window of 160 chunks | 3.89 s | 4.26 s | 22 / 30 ms | 23 ms | 266 ms | 50% / 50% |
| Rate-based (BBR 1 gain cycle, no round-trip probe) | 3.99 s | 4.37 s | 27 / 94 ms | 30 ms | 39 ms | 29% / 28% |
| Delay-based | 3.93 s | 4.32 s | 12 / 33 ms | 11 ms | 21 ms | 58% / 70% |
| **Delay-based with yielding (kept; added afterwards)** | 3.99 s | 4.36 s | 12 / 33 ms | 12 ms | 21 ms | 50% / 52% |

The one-sender share of parallel streams is omitted: the upload slots, not the controller, decided it.

With 24 blobs queued at one sender, the median queue was 205 ms for the fixed window, 87 ms for rate-based and 12 ms for delay-based control.

**Several sources.** A quarter from each of four holders took 9.0 s with Reno and 1.2 s with delay-based control, on an unlimited downlink. It does nothing for T9, where one device has the bytes, so a download keeps one source. It remains an option for reading large outputs.

## Choice

Delay-based control. Three options fill the link; only this one keeps the queue short at every rate and load. The fixed window wins on exactly the link it was sized for. The known price is that a loss-based flow in the same queue takes most of the link; that was not measured.

## What each part gains

| Part | Without | With |
| --- | --- | --- |
| One-way delay in place of round-trip time. Acknowledgements queue behind the receiver's own forwarding. | Chain 4.48 s | 4.32 s |
| Pacing | Chain 4.43 s, queue p99 23 ms on one hop | 4.32 s, 33 ms |
| Pacing and a per-acknowledgement exit from startup, together (a8e01e7 has neither) | 4 MiB through a 3 ms buffer: 8.7 s, 1.98 copies sent | 3.2 s, 1.31 copies |
| Draining the device's queue when it starts an upload | Late share 68% | 58% |
| Yielding for a round trip after 2 rounds with too long a queue | Late share with two senders 70% (68–79%), chain 4.27 s | 52% (50–57%), 4.36 s |

Yielding after 3 or 4 rounds costs less, but the worst seed stayed at 75% and 67%. On real sockets the chain took 4.22–4.29 s before yielding and 4.64 s after, on a machine that had become several times busier, so that difference is an upper bound.

## Wrong guesses

- "Acknowledgements clock the sender well enough without pacing." On a deep buffer they do. A shallow one dropped the bursts.
- Growing the window by an eighth whenever a round showed no queue made it oscillate, because the delay signal lags by more than a round. It now takes four such rounds.
- Capping the queue at 15 ms looked harmless. A late sender, which counts the standing queue as base delay, pushed the total past the cap and nearly starved the earlier one: 5.5 s for 4 MiB, where a fair share takes 3.7 s. Yielding fixed it.
- Unshaped loopback is not near memory speed: 8 MiB takes about 86 ms, of which 50 ms is `sendmmsg` at 7 µs per 1,232-byte datagram. The remedy is UDP segmentation offload in the transport. It gains nothing on shaped links and is not built.

## Faults in a chain

Measured before the changes below. These figures are simulated, in virtual time with first-in-first-out field links (`go test -v -run Chain ./internal/node/blob`):

| Case | Result |
| --- | --- |
| 8 MiB, chain of 8: queue at the origin's uplink | Median 10 ms, largest 57 ms |
| 4 MiB, chain of 6, with one to three dead members | 2.6–2.9 s |
| The same with one member's uplink or downlink at 1 Mbit/s | 2.5–5.4 s for the others |
| The same with the origin's uplink at 2 Mbit/s | The origin sends 1.33 times the blob, against 1.12, because each member tries it once. |

## Many senders on one backhaul

A site's uploads share one queue. Each new one took the standing queue for the empty path and added 15 ms, until the queue overflowed and fetches failed. `TestManySendersKeepASharedQueueShort` has the cases. The table gives the median and 90th percentile of a 100 ms queue in ms, worst of 3 to 10 runs in virtual time. Every row has windows down to a fifth of a chunk.

| Option | 48 senders at once, 10 Mbit/s | 48, one every 100 ms | 12 on 2 Mbit/s |
| --- | --- | --- | --- |
| Drain above 25 ms, and a long pause after four losses | fetches fail | 97/100 | 27/94 |
| The same, and a pause when the base delay falls | 16/98 | 23/99 | 21/96 |
| **Drain; that pause with a cut; a first window of 4; an early end of startup** | 9/52 | 11/56 | 17/53 |
| About that, without the pause | 13/92 | 19/74 | 21/57 |
| Without the drain | 96/100 | 97/100 | 39/89 |
| Without the early end of startup | 16/99, one failure | 12/62 | 22/76 |

A falling base delay is the one event that all late senders see together, so it synchronizes their pauses, where loss does not. Stopping growth in a round with loss gained nothing.

The price is 0.2 to 0.3 s on an idle path: 4.2 s for one hop and 4.7 s for a chain of 8 on real sockets. A first window of 4 also lost trials of a new source beside a running upload (6.2 s in a third or more of the runs), so an upload starts from the window of the device's other uploads (4.4 to 4.8 s).

A member whose first request was lost shares its source with its own successor, at half the rate each. Moving it to the end of the chain fixed that in virtual time, but was removed again (commit f627f8f has it). On real processes it also moved the head of a chain, whose source had a second upload, behind its own successors. Of 12 series of five 8 MiB jobs, 5 then had a save above 7 s, against none before. Without the rule, 1 of 6 series had one (9.0 s), at a load average of 585.

On 64 real processes in 8 sites of 10 Mbit/s, with 42 jobs/s, one run each on a busy machine (`ceres bench --nodes 64 --sites 8 --backhaul 10 --rate 42 --duration 40s --photo-share 0.01 --photo-compute-time 2s-3s`):

| Photos | Use of a backhaul | Dropped | Small jobs, p50/p99 in ms |
| --- | --- | --- | --- |
| 19 | 4.2 Mbit/s | 0.5% | 153/390 |
| 101 (`--photo-share 0.05`), of which 41 missed | 8.7 Mbit/s | 0.3% | 270/10,000; 4% missed |

In the second run the queue hardly overflowed. The slowest small jobs spent their time on other workers, so the likely cause is that photo jobs held the workers.

## Against quic-go

quic-go 0.67.0 with its defaults sent 8 MiB on one stream, through a socket wrapper with 20 Mbit/s, 25 ms each way and a buffer of 1 s. Three runs each, without the handshake. The exchange ran on the transport's emulator with the last row's values.

| Link | quic-go | This exchange |
| --- | --- | --- |
| No loss | 3.6, 3.6, 3.6 s | not run |
| 1% loss | 18.0, 18.2, 24.7 s | not run |
| 1% loss and 5 ms of jitter | 20.8, 21.2, 21.6 s | mean 4.2 s, worst 4.3 s |

quic-go fills a clean link, but takes random loss for congestion. The exchange stays.
