# A minority that could only send delayed the majority's election

**Found by** the audit: nothing committed during two of three one-way cuts of 14 s.

**Cause.** A leader that had lost its quorum retransmitted its round for four intervals with `HasQuorum` set, and each copy restarted the receivers' election timers. Candidates that could not receive then replaced the others' ranked timers by a long random backoff.

**Fix.** The flag is cleared at the first missed quorum. For 9 s after its last quorum, a member ignores rounds without one.

**Cost.** A true minority has more candidates in those 9 s, and an overloaded leader is replaced sooner.

**Test.** `TestMajorityEvictsASendOnlyMinorityWithItsLeader` failed 20 of 20 runs before.
