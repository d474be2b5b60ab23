# One late datagram made the resubmission of a committed job fail with `disk_full`

**Found by** an independent retest of [small disks as a majority](small-disks-as-majority.md), on real nodes; a regression of that fix. Two devices with low disks joined one that held 400 jobs with outputs of 20 KB. On a field link, 2 to 5% of the resubmissions got `disk_full`.

**Cause.** A proposal gave up on silent members after one retransmission. The refusals are short, and the committed record is not.

**Fix.** It waits for them for at least `committedRecordTimeout`, 2 s.

**Cost.** While a member of a full group is silent, a new job gets `disk_full` that much later. A record that takes longer still loses to the refusals; the error says that retrying is safe.

**Tests.** `TestMajorityOfLowDisksAwaitsALateCommittedRecord`, `TestMajorityOfLowDisksIsNamedBesideASilentMember`. On real nodes and the field link, three runs answered 400 of 400.
