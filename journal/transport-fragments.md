# Fragment loss

## Problem

A job with 8 KiB of inline input is 8 datagrams to each of 7 members. At 1% loss, 8% of those messages lose a fragment, and 43% of jobs have at least one late member.

## Options

`BenchmarkFieldLinkDelivery`, 1,500 messages of 8 KiB on a field link, one-way latency, alternating runs:

| Variant | p50 (ms) | p95 (ms) | p99 (ms) | Retransmissions per message | Datagrams per message |
| --- | --- | --- | --- | --- | --- |
| Retransmission on request | 32 | 105, 105, 104 | 109, 110, 109 | 0.079, 0.078, 0.074 | 8.0 |
| **Plus one XOR parity fragment** | 32 | 34, 34, 34 | 106, 104, 105 | 0.016, 0.014, 0.016 | 8.8 |

Parity cuts the late messages about fivefold for 10% more datagrams. It does not move p99 in this benchmark. Two losses in one message explain 0.3% of messages; the rest probably come from the first few hundred, sent before the loss estimate crosses its threshold.

Parity is conditional because a two-fragment message would pay 50% on a link that loses nothing. The first design switched it on for a minute after any retransmission. That was replaced, before being measured, by a moving average, since one scheduling stall on a saturated machine would have been enough.

## Receiver-driven recovery

Acknowledging every message would add a datagram and a wake-up to each. Instead the sender keeps the message for 3 s and has no timer. Any fragment tells the receiver the size, so it can request the tail too.

Two sources of needless retransmission shaped the rules:

- After a window's last fragment, the receiver hears nothing for a round trip, which is longer than the 15 ms reorder timeout. Its first request therefore names only fragments known to have been sent.
- A fragment may be waiting in the sender's own rate queue, behind control traffic. The sender ignores requests for a message while any of its fragments is queued there.
