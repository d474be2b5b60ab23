# A slow run delayed its handoff past 60 s

**Found by** an independent test of the scheduler's fixes. An endless job had a fifth of a core for 31 s and then almost none. Its second worker was starved too. It was pending after 63 s beside an idle third worker.

**Cause.** To keep [endless jobs on a shared core](endless-job-handoff.md) from running twice, a run stayed on its worker while its rate so far would end it within 35 s. Another 20 s on the second worker and 8 s on the third exceed P4.

**Fix.** The rule is removed, with the sandbox's report of a run's CPU time. The same run commits after 49 s, against 62 s with the rule. A lower limit than 35 s would not serve: at a score of 500, three jobs on one core need 30 s, and the two further workers another 30 s.

**Cost.** Endless jobs on a shared core run twice again.

**Test.** `TestStarvedRunsCommitInTime`, "one device, just before a slow run ends, and then another".
