# Small disks as a group's majority stopped listings, and hid the cause

**Found by** an independent test of clients' histories, on real nodes, also in 0.2.0. Four devices with `--disk-budget=64` joined three that held 4,000 jobs. Listings and sums timed out, as did a fifth of the new jobs, while the large devices reported no problem. With twelve small devices, some committed jobs were unreadable. No small device could leave.

**Cause.** A member that has no space for a shard stays a nonvoter, and its replies looked like those of a short catch-up. J7 and C8 both needed a majority of voters.

**Fix.** Such a member says so, in an extension that 0.2.0 ignores.

- *Reads and listings* count it beside at least one voter. That voter has every write that was confirmed before the interval. One that was confirmed within it is on a majority, which intersects the replies, and the member reports whatever it has accepted. Its flags may be unverified (C7), so a listing takes them from a voter or a single read.
- *Without a voter,* a read asks the devices that have offered their copies. Otherwise it fails with `disk_full`, as does a listing.
- *New jobs* get `disk_full` with the devices' names. The proposer first waits for every member's reply or [2 s](late-committed-record-beside-small-disks.md), because the refusals can overtake the committed record of a repeated job.
- *Status.* Heartbeats name one such device, and the others report `member_disk_low`.
- *Departure.* A device that belongs to such a half of a group may leave the view although its other groups have no majority of voters either. Each small device votes in some shard that the others lack, so none could go first otherwise. It keeps its copies until the new groups approve, where half of the members, and at least two, suffice if all others lack space.

**Cost.** Between the first and the last departure, more shards may refuse new jobs. If the small devices outnumber the others by more than one, or after a power cut, the first `ceres leave` succeeds only after further ones have begun. A refusal for lack of space takes 2 s and up to one retransmission longer while a member is silent.

**Not done.** Listings still fail, with `disk_full`, for a group without any voter: one of small devices alone, or a full group after a power cut, which cannot verify its copies (C7). Moving the shard to devices with space would be a new rule for placement.

**Tests.** `internal/verify/sim/small_majority_test.go`, and `TestSpaceReportIsAnExtension`.

[Placement now follows disk space](placement-by-disk-space.md), which has replaced the extra copies and the special cases of a departure.
