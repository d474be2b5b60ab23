# Code review of the protocol and the node

The simulator runs the protocol, but not the node around it, and its checks accept any run that is safe and finishes in time. This review read the protocol packages clause by clause against V1 to V5, J1 to J7, B1, B2 and C1 to C5, and then the node, the store, the blob store and downloads, the transport's sessions and the sandbox's supervision against `machine.Host`. It found no way to commit twice, to lose a saved job or to confirm on a minority. A second pass read the store against pebble 2.1.7, discovery against `x/net/ipv4` and Linux's multicast rules, and listing, blob uploads, the outbox, module validation and the command line. It also ran the commands of the user guides on a fresh clone. The link emulator is not covered.

## Fixed

| Fault | Evidence | Fix |
| --- | --- | --- |
| **An outcome depended on the engine.** wazero's interpreter (Android, 32-bit) traps at 2,000 call frames, and compiled code at about 50 MB of stack. The trap was committed. | `TestInterpreterCallDepth` and `TestSlowDeviceKeepsNoOutcomeThatItsEngineMayHaveCaused` failed. | The ceiling is 8,000 frames, and a slow device hands traps and memory limits to a faster one, as it did time limits. A first try with 50,000 frames passed on amd64 and overflowed the Go stack on 386, where a frame takes 6.2 KB. |
| **A healthy member gave up its membership.** It lagged by one view, asked a device that had just joined, got a snapshot because that device had no decisions, and drew a new incarnation. All its groups then changed. | `TestMemberThatLagsBrieflyIgnoresASnapshot` failed on 5 of 5 seeds. | A member that sees a majority ignores a snapshot within the view history. |
| **Crash at start.** A peer asks for a corrupt blob before the core exists; the event is guarded, but the end of its batch used the nil core. | `TestLostBlobBeforeTheCoreExistsIsIgnored` panicked. | The batch checks too. |
| **Crash after a declined dispatch.** The task waited for the uplink while its poll timer still ran, with no worker. | Found by reading. | `TestDeclinedJobWaitsForTheUplinkWithoutPolling` covers it. |
| **A clone and its original could both become new devices.** The original's `Join` was held behind the same sync as `OnDeviceCloned` and was sent just after it. If admitted, it displaces the clone too, and a mesh of two loses its majority. | Trace only. | The node sends nothing once its driver is cancelled. |
| **Takeovers stayed at one at a time after an overload** on a device without clients, because only client requests lifted the admission limit. | Trace; `TestTakeoverLimitIsLiftedWithoutClients`. | A lapsed lease checks for congestion too. |
| Generated IDs avoided only the blocked shards that the submitter held, about 7 in 1,000 of them in a mesh of 1,000. | `TestEveryDeviceReportsBlockedShardsAndMissingDevices` | Heartbeats gather and repeat up to 256 blocked shards. Choosing a new ID after a 503 was rejected: the first may be saved. |
| Without a majority, only a device that had led could name the missing members. | The same test. | A candidate that steps down sends a bitmap to those that answered. A survey from each device would cost N² messages. The 503 still refers to `ceres status`. |
| A pause ended at a restart. | `TestPauseSurvivesARestart` | A file in the data directory. |
| **A corrected tally counted twice.** `merged-csv` included replaced jobs unless `--latest` was given. Even then, `ID/revision-2/revision-3` or `ID/revision-02` was listed beside its predecessor. | `TestOnlyHighestKnownRevisionIsLatest`, `TestListExportsTallies` | `--latest` is the default for that format, and revisions compare as sequences of numbers. |
| **Abandoned devices could go on as a second mesh.** | `TestSevereRecoveryAfterLostMajority` | See [recovery.md](recovery.md#abandoned-devices-that-return). |
| **A run without CPU time kept its lease** past the 60 s of P4. | `TestStarvedRunsCommitInTime` failed on 20 of 20 seeds. | After 25 s the job goes to an idle worker. A plain time limit would keep it from ever committing when every device is starved, so a job that has moved does not move again. |
| **Where most workers interpret, none was slow by the median,** and a trap or limit was committed although a laptop would succeed. | `TestInterpreterMajorityOffersATrapToTheFastWorker`. With two nodes of speed 8 and one of 723, the fast one committed 6 of 6 such jobs; paused, it left 4 of 4 to the others. | The job is first offered to a worker over 8 times as fast. Comparing each device with the fastest was rejected, because one paused laptop would then stall every such job. |
| **The monotonic clock stops during suspend,** so an early barrier could look fresh after waking. | By reading. `TestSuspendClock` checks the arithmetic; no machine was suspended. | Each batch adds what the wall clock has gained, up to 1.1 s. `CLOCK_BOOTTIME` is exact, but exists only on Linux and would cost a system call per reading. |
| **A read error deleted a blob,** which may be the last copy. | `TestReadErrorDeletesNothing` | The file stays, unverified, until it reads correctly or a download replaces it. |
| **A compaction on a full disk freed nothing** until the next commit. The iterator that `Get` reuses keeps every table that existed when it was opened. | `TestReclaimedTablesAreDeletedWithoutAnotherCommit` failed. | The iterator is closed after the compaction. |
| **Phones signed in over plain HTTP.** | `TestSignInLinkUsesHTTPS`, `TestWebPage` | See [http-api.md](http-api.md#sign-in). |
| **`ceres init > invite.txt` left the secret readable by every user.** The file was also refused in UTF-16, as Windows PowerShell writes it. | `TestRedirectedInviteIsPrivate`, `TestReadSecretFileDecodesWindowsEncodings` | The command sets the mode of a redirected stdout, and honours a byte-order mark. |
| A device was not discovered on the second subnet of an interface, because its announcement had the first address as its source. | `TestDeviceIsFoundOnItsSecondSubnet` failed. | The source is set per packet. `x/net` ignores that on Windows. |
| Discovery went deaf after 20 replugged interfaces, whose memberships Linux keeps. | `TestDeletedInterfaceFreesItsMembership` failed. | It leaves the group of an interface that is gone. |
| A rename on Windows was not durable: `os.Rename` does not write through, and no directory sync follows. | By reading. Under Wine 8, `ceres init` and `ceres check` work; a node cannot open its UDP socket there. | `MOVEFILE_WRITE_THROUGH`. |

The `saturation` scenario had moved its read-back to an unlimited network. That made its commit deadline stricter, but nothing checked any more that new jobs commit on the limited one. `requireService` now does, and passed on 20 seeds with 24 devices and on one with 200.

## Not fixed

All of these were found by reading, and none was reproduced.

- **A job that fails on a slow device waits while every faster worker is paused,** if those are the majority.
- **A job that has moved once keeps its lease on a starved device.** If both devices are starved, the move also costs it 25 s.
- **An executor can read the node's files** if a guest exploits a bug in wazero. Landlock could confine it on Linux, but binds to directory inodes, and the compilation cache may be deleted at any time.
- **The outbox is outside `--disk-budget`.** Counting it would let a full outbox refuse its own submissions.
- **A committed output that is lost on every holder blocks the catch-up of its whole shard,** because a page merges only with its blobs. In a mesh of one, a single damaged file does that. Skipping the record would claim coverage without the bytes. Fixed later by C6 ([blob-restore.md](blob-restore.md)).
- **The node exits when another program fills the disk.** Acknowledged data is safe. Pebble can hold its locks after a failed write, so only a new process can reopen the store.
- **Lease length follows each device's own round trip estimate,** which a device that proposes nothing does not refresh. After an overload a voter may grant up to 20 s, or a holder renew too rarely for its voters. That costs time or a second execution.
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
- *The reused iterator hides a commit, or `SeekPrefixGE` finds a longer key.* Each commit closes it, and the default comparer's prefix is the whole key.
- *A read sees a batch that pebble has published but not synced.* The store's own buffer shows the same writes, and every acknowledgement waits for the sync.
- *A listing skips or repeats a job at a page boundary.* A page ends at the lowest key that a majority has covered, and the next starts there.
- *A spreadsheet's or editor's spelling of a file changes a result.* Of 125 generated variants of the `tally` and `route` samples, 90 gave the same result, 6 were refused with the row or byte named, and the other 29 changed a value on purpose.
