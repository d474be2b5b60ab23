# One unavailable output stopped `follow_jobs`

**Found** by an independent test of the clients: none of 19 intact jobs was yielded in 90 s.

**Cause.** Each round ended at the first failed read, and began again in the same order.

**Fix.** A job that the mesh cannot return is logged and left to the next round, without the usual 60 s of retries.

**Test.** `test_unavailable_output_delays_no_other_followed_job`.
