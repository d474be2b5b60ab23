# Why the transport is neither QUIC nor Noise

## Problem

A job's group is chosen by a hash, so every device soon talks to every other, a few datagrams at a time. Under churn many of those contacts are first contacts. A job has a budget of two round trips, and an idle device among 1,000 one of 40 MiB. A transport of our own means unreviewed cryptographic code, so a standard one had to be ruled out first.

## QUIC

Measured before the transport was written, with quic-go v0.66.0 on loopback: a request and a reply of 200 bytes each, both ends in one process, medians of three runs. The two values are for `GOMAXPROCS` 1 and 4. The plain datagrams used AES-GCM with one fixed key, and had no replay check or retransmission, so they are a lower bound.

| Per request and reply | Plain datagrams | QUIC datagrams | QUIC streams |
| --- | --- | --- | --- |
| CPU time, back to back | 21, 88 µs | 56, 207 µs | 88, 329 µs |
| CPU time, 2 ms apart; QUIC over 500 connections | 105, 176 µs | 291, 890 µs | 450, 1,460 µs |
| Allocations | 0 | 24 | 63 |

A handshake with a certificate on each side took 3.0 to 4.8 ms of CPU time. Each end of an idle connection held about 52 KiB of resident memory and two goroutines.

| Option | Why not |
| --- | --- |
| Keep a connection to every peer | 4,000 connections are about 200 MiB on each device (calculated). Keeping 1,000 alive every 5 s took 4 to 9% of a core, in one run each. |
| Connect on demand | Most jobs would meet a member without a connection, and take a third round trip. Resumption does not help a first contact. |
| Streams for quorum traffic | The protocol sends to another member or repeats the whole request when a reply is late, so retransmission below it adds little. |
| QUIC for blobs only | This was the first plan, and it was never built. A loss-based controller fills the queue that quorum traffic shares, and slows down at 1% random loss; [bulk-congestion-control.md](bulk-congestion-control.md) compares such controllers with the one chosen. |

## Noise

Noise was reasoned about, and not built or measured.

| Pattern | Why not |
| --- | --- |
| Interactive, such as `KK` or `IK` | One payload can travel in the first message, but further ones wait for the reply. That first message can be replayed, so the [replay rules](transport-sessions.md) would be needed all the same. Each first contact also costs several X25519 operations in place of one. |
| One-way, `K` | It needs no reply, but likewise leaves replays to the application, and gives no forward secrecy against the loss of the receiver's key. |

## Decision

Two members derive their key from the static keys in the view, at 50 µs and 850 bytes for a first contact, with no extra round trip. The price is no forward secrecy, and a handshake for nonmembers that has had no independent review; [security.md](../docs/security.md#what-is-not-protected) says both. A stolen device already holds its jobs unencrypted, so forward secrecy would protect only its recorded traffic.

Not tried: a Noise handshake in the background that replaces the first key. It would give long sessions forward secrecy without delaying a job.
