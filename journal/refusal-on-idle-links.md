# One slow moment refused a job on idle links

**Found by** `TestIdleLinksRefuseNothing`, once other fixes had changed the schedule of its third seed.

**Cause.** Jitter raised one device's estimate of its queue, once. The first cut set its limit to three quarters of its 18 jobs plus a slack of four, which is below 18. The slack protected only devices with fewer than 12 jobs.

**Fix.** Unless the leader also reports congestion, the first cut only stops the growth. A second sign, a round trip later, lowers the limit as before.

**Cost.** A device reacts to a real queue one round trip later.
