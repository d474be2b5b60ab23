# Two faults of the election

## Both leaders yielded

`TestDeadMemberIsEvictedWhileAllLinksAreSlow` failed on about one seed in a hundred: with 700 ms between all members, a dead one stayed in the view for over a minute.

A round then takes 1.4 s, so a leader loses its quorum after each interval and regains it 0.4 s later. The first guess was that the followers' timeout was too short for such a leader. A longer one changed nothing: 3 of 300 seeds failed. The trace showed two leaders whose rounds each reached the other in that gap. Each saw a rival with a quorum and yielded, and the next election repeated it.

A leader now counts as having its quorum for one more interval when it compares itself with a rival. None of 600 seeds fails.

## The first candidate died with the leader

No mark is possible in a sealed epoch. If the leader's site dies during a view change, every job with a member there waits for the next leader. `TestSiteDeathDuringAViewChangeDelaysFewJobs` failed on 9 to 13 of 40 seeds.

| Change | The next view after the death | Seeds of 40 that exceed 300 ms at p90 |
| --- | --- | --- |
| None | 0.65 to 1.07 s | 9 to 13 |
| Among the first eight ranks, members of other sites go first | 0.64 to 0.82 s | 4, at most 351 ms |
| The first rank waits for at most 19 ms of jitter, not 150 | | 1, at 309 ms |

What remains is the half second for which a follower waits for the decision, and three rounds.
