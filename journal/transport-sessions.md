# Sessions without a handshake

## Problem

Groups are hashed, so in a mesh of 1,000 every device soon talks to every other, and under churn many contacts are first contacts. A handshake would add a round trip (50 ms on a field link) to the job that meets a new member. But a first datagram that needs no handshake is also the one that is easiest to replay, and a receiver must be able to forget departed peers.

## Keys

The view lists each member's X25519 key and incarnation, so both ends can derive a key with no exchange. Binding it to the receiver's random incarnation settles replays across a restart. The price is no forward secrecy.

Measured (`BenchmarkFirstContact`, `BenchmarkHandshake`, one core): 50 µs and 850 bytes for a first contact, nearly all of the time being X25519; 365 µs for both ends of a handshake. Deriving keys lazily keeps a view change at 0.13 µs for 4,000 members.

ChaCha20-Poly1305 was chosen over AES-GCM by reasoning, not by measurement: its state is the 32-byte key in place of several hundred bytes of tables for each peer, and Raspberry Pis up to model 4 have no AES instructions. In the profile of the benchmarks, system calls were 43% of all samples.

## Replays after state is dropped

These options were reasoned through; only the last was built.

| Option | Why not |
| --- | --- |
| Never drop a session | 4,000 devices at 10% churn a minute make 8 million incarnations in 14 days. |
| Drop only nonmembers, who need a handshake anyway | A joiner's session can be dropped before it becomes a member. Its old datagrams would then pass as a member's first. |
| A Bloom filter of dropped sessions | It saturates, and then every first contact needs a handshake. |
| Timestamps | Field devices have wrong clocks. |
| **The sender's view epoch in each datagram** | Chosen. It costs 4 bytes. |

The receiver keeps one number: the highest epoch that any dropped session accepted. A datagram with a higher epoch cannot have been accepted before. Sessions are dropped two minutes after their last use, so that number trails the current epoch and first contacts are unaffected.

A second hole appeared while designing the first fix: challenges are stateless, so a replayed confirmation could rebuild a dropped session and rewind it. A challenge is therefore valid only if it was issued after the last datagram of every dropped session.

Nonces needed the same care. A global counter makes each peer's sequence sparse and its replay window useless. A block of 2^32 for each session overflows in half a day at 100,000 datagrams a second. The choice is a counter for each session that starts at the total used by all sessions.

Removing any one of the three rules makes `TestReplayDeliversNothing` or `TestNoncesAreUniqueAcrossDroppedSessions` fail.

## Which incarnation is current

Incarnations are random, so they have no order, and a delayed datagram from a dead process is as authentic as a new one. Following the last one heard would strand sends at a dead address. Only a proof for a later challenge redirects sends. Two live clones would then take turns cutting each other off, so a superseded process at another address still gets a copy.
