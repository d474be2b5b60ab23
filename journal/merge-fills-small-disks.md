# A merge that filled small disks hid confirmed jobs

**Found by** an independent test of [merges with overflow copies](merge-lost-overflow-outputs.md).

**Symptom.** The losing side of a fork had 60 outputs of 1.5 MB, five small disks and two large ones. After the merge, 5 or 6 of its confirmed jobs read 404 and `ceres list` exited with 0 without them, although their holders were members (3 of 3 runs). Freeing space brought every job back within 20 s.

**Cause.** An outcome commits again through `handleAccept`, so a majority of its new group must store the output. A full member refuses every new record, but still tells a read that it has none. The record stayed disputed on its former holders, and after `disputeStallTimeout` the merge counted as finished, so reads and listings trusted the group. A device that returned after the merge had the same effect.

**Fix.** Each member reports the shards of its disputed records that may have been confirmed and can still commit. Heartbeats announce the union, with no time limit. In those shards an unknown ID gets a 503, and a listing returns the jobs that it finds but reports the shard as failed. All other shards work as before. A Bloom filter of the IDs' first two path prefixes keeps other listings complete, so that a stuck job does not stop the lookups of shared files, [unless it belongs to a publication](unmerged-publication-stops-lookups.md).

Outside a merge, a dispute that arises in a running process is reported only after 5 s, because the short ones after a power cut concern jobs that their groups have.

**Rejected on paper.** Keeping the whole mesh in `MergeStalled` would let one full group refuse every sheet and sum. Accepting a Done without its output on the strength of overflow copies would let these jobs commit, but changes what an Accepted guarantees.

**Test.** `TestMergeOntoSmallDisksHidesNoConfirmedJob`. On 14 real nodes no job read 404, `ceres list` exited with 6, and all 60 jobs were readable 20 s after space was freed.

**Cost.** Those jobs stay unreadable, and sums incomplete, until their groups have space. The full members still refuse new jobs (23 of 60 in that run). When a device of the losing side returns late, listings are incomplete until its records have been compared: a few seconds, or over 20 s if it holds uncommitted ones. A heartbeat and its replies grow by up to about 530 bytes meanwhile. A leader of 0.2.0 announces nothing, and a relay of 0.2.0 forwards only the longest report.

A job whose output is only on devices that are off is not reported, or a lost output would make every listing incomplete for good. It can read as not found until one of them returns.
