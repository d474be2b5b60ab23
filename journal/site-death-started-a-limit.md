# The death of a site started a load limit

**Found by** `TestDistanceAndRandomLossAreNoCongestion`, after unrelated changes had moved its seed 3 onto the fault. It showed on 1 of 190 seeds, both before and after those changes.

**Cause.** The view that evicted 8 of 64 members started catch-ups in most groups at once. Their first pages overflowed backhauls of 1 Mbit/s for half a second, with 4% loss. The load had just risen, so the leader took that loss for an overload, and refused 26 jobs in 4 s on links that were a quarter full.

**Fix.** No limit starts within 1.5 s after a view that evicts a sixteenth of the members, and at least four. A limit that already applies is adjusted as usual. Seed 3 and the 99 around it then commit every job.

**Cost.** An overload that begins together with a site's death gets its first cut up to 1.5 s later. Spreading the first pages over time would remove the burst itself, but delays the repair just when groups are weakest; it was not tried.
