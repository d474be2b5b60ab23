# Members that received only heartbeats stalled their group

**Found by** the simulator, in seed 2001700089 at `b297313`. After a power cut, two of three members received no reply of C7, so no copy was verified and none voted.

**Cause.** Only heartbeats decided who stays in a group, and a verification asked the same members without limit.

**Fix.** A member whose verification has been unanswered for 10 s with a quorum sets its slow flag, in flat views too. It leaves its groups but remains a source, which an eviction would prevent.

**Cost.** A false alarm moves that member's shards for 5 minutes. A mesh no larger than one group has no replacement.

**Test.** `TestMembersThatCannotVerifyLeaveTheirGroups` failed 5 of 10 seeds before.
