# The published risk of losing a shard omitted the pacing of repair

**Found by** a review of the recorded failures.

**Symptom.** [capacity.md](../docs/capacity.md#risk-of-losing-a-shard) assumed repair within 17 s, although pacing can add 50 s. It also ignored that outputs are copied after the records.

**Fix.** The page now bounds both. The pacing is unchanged: it begins only after a mass eviction, and exempts a group without a spare voter. In a group of 7 it therefore lengthens the time for two of the six further deaths, and the risk grows with its square, not its sixth power.

**Test.** None; the figures are calculated.
