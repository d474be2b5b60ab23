# The audit at 40 nodes failed three checks

**Found by** `python3 -m audit local --nodes 40 --seed 2701` at `91846f0`, on 32 cores that other work kept at a load of 40 to 80. The audit's nodes run at a lower priority. P1 to P3 and the sums' totals held for 65,627 saved jobs.

| Check | Failure | Cause |
| --- | --- | --- |
| health | `ceres leave` refused on several nodes. | Their outboxes had entries of sheets with an open question, and the audit does not settle those first. The message says that no other device has them, which is to be checked for such sheets. |
| health | Seven joiners were not ready after 60 s. | Not traced. |
| sum outbox | 583 of 22,850 cases lacked a sheet that was queued over 60 s before. | Not traced. The mesh refused 138,741 of 733,701 requests as overloaded. |
| P4 majority | 16 connected nodes committed no new job for 60 s, just after the refused departures. | Not traced. The field size had not fallen as the audit assumed. |

All are open, and no test shows them.
