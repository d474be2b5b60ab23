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
