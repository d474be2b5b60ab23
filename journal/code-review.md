# Code review of the protocol and the node

The simulator runs the protocol, but not the node around it, and its checks accept any run that is safe and finishes in time. This review read the protocol packages clause by clause against V1 to V5, J1 to J7, B1, B2 and C1 to C5, and then the node, the store, the blob store and downloads, the transport's sessions and the sandbox's supervision against `machine.Host`. It found no way to commit twice, to lose a saved job or to confirm on a minority. It did not cover listing, discovery, blob uploads, the link emulator, module validation or the outbox, nor pebble's source.

## Fixed

| Fault | Evidence | Fix |
| --- | --- | --- |
| **An outcome depended on the engine.** wazero's interpreter (Android, 32-bit) traps at 2,000 call frames, and compiled code at about 50 MB of stack. The trap was committed. | `TestInterpreterCallDepth` and `TestSlowDeviceKeepsNoOutcomeThatItsEngineMayHaveCaused` failed. | The ceiling is 8,000 frames, and a slow device hands traps and memory limits to a faster one, as it did time limits. A first try with 50,000 frames passed on amd64 and overflowed the Go stack on 386, where a frame takes 6.2 KB. |
| **A healthy member gave up its membership.** It lagged by one view, asked a device that had just joined, got a snapshot because that device had no decisions, and drew a new incarnation. All its groups then changed. | `TestMemberThatLagsBrieflyIgnoresASnapshot` failed on 5 of 5 seeds. | A member that sees a majority ignores a snapshot within the view history. |
| **Crash at start.** A peer asks for a corrupt blob before the core exists; the event is guarded, but the end of its batch used the nil core. | `TestLostBlobBeforeTheCoreExistsIsIgnored` panicked. | The batch checks too. |
| **Crash after a declined dispatch.** The task waited for the uplink while its poll timer still ran, with no worker. | Found by reading, and fixed independently at the same time. | `TestDeclinedJobWaitsForTheUplinkWithoutPolling` covers it. |
| **A clone and its original could both become new devices.** The original's `Join` was held behind the same sync as `OnDeviceCloned` and was sent just after it. If admitted, it displaces the clone too, and a mesh of two loses its majority. | Trace only. | The node sends nothing once its driver is cancelled. |
| **Takeovers stayed at one at a time after an overload** on a device without clients, because only client requests lifted the admission limit. | Trace; `TestTakeoverLimitIsLiftedWithoutClients`. | A lapsed lease checks for congestion too. |
| Generated IDs avoided only the blocked shards that the submitter held, about 7 in 1,000 of them in a mesh of 1,000. | `TestEveryDeviceReportsBlockedShardsAndMissingDevices` | Heartbeats gather and repeat up to 256 blocked shards. Choosing a new ID after a 503 was rejected: the first may be saved. |
| Without a majority, only a device that had led could name the missing members. | The same test. | A candidate that steps down sends a bitmap to those that answered. A survey from each device would cost N² messages. The 503 still refers to `ceres status`. |
| A pause ended at a restart. | `TestPauseSurvivesARestart` | A file in the data directory. |

The `saturation` scenario had moved its read-back to an unlimited network. That made its commit deadline stricter, but nothing checked any more that new jobs commit on the limited one. `requireService` now does, and passed on 20 seeds with 24 devices and on one with 200.

## Not fixed

All of these were found by reading, and none was reproduced.

- **Where most workers interpret, the median is an interpreter.** Recursion beyond 8,000 frames, or a time limit, is then committed although a laptop would succeed. Conversely, a job that fails on a slow device waits while every faster worker is paused.
- **A run that never returns keeps its lease.** The watchdog covers a stalled executor, and a hung disk silences the device at its next view vote. CPU starvation is left. A wall-time limit would keep a job from ever committing when every device is starved.
- **A committed output that is lost on every holder blocks the catch-up of its whole shard,** because a page merges only with its blobs. In a mesh of one, a single damaged file does that, and a read error deletes the file like a wrong digest. Skipping the record would claim coverage without the bytes.
- **The node exits when another program fills the disk.** Acknowledged data is safe. Pebble can hold its locks after a failed write, so only a new process can reopen the store.
- **Lease length follows each device's own round trip estimate,** which a device that proposes nothing does not refresh. After an overload a voter may grant up to 20 s, or a holder renew too rarely for its voters. That costs time or a second execution.
- **The monotonic clock stops during suspend.** An early barrier can then look fresh after waking. It matters only for a job that was running at the suspend and whose whole group is on the minority side.
- **Windows cannot sync a directory,** so a blob's rename there is as durable as the NTFS journal makes it.
- **Revoking one of two members leaves a view of one,** below V2's minimum.

## Suspicions that proved wrong

- *Blob collection races with an Accept.* `Has` counts as a use, the cutoff is taken before the references are listed, and the list waits for a sync.
- *A recreated session repeats a nonce.* It starts at the count of all sequence numbers that the process has allocated, and the key binds both incarnations.
- *A takeover of a `Done` record, which has no input, runs the job on an empty input.* It proposes the stored outcome, or switches to a full `Saved` record.
- *A record that commits during a transfer is missed.* The pending scan ends before the fingerprint is compared.
- *A late accept round confirms a carried barrier in a closed epoch.* Only the round that sealed a member counts for it.
- *A reply is attributed to a new incarnation.* Held messages and queued handshakes are dropped when it changes.
- *The advertised address is fixed at start.* It already follows the interfaces.
- *A zero delay disarms the timerfd.* `Reset` uses at least 1 ns.
