# Members with slow uplinks delayed a fast majority

**Found by** an independent test of the core.

**Symptom.** With three of seven devices at 500 kbit/s, 12 saved jobs with outputs of 6 MB took up to 186 s, and ran 18 times.

**Cause.** A fast member behind a slow one in the chain tried only holders with at most one receiver. Under load those were the other slow ones, and after two such trials it stayed for good.

**Fix.** A source that has the data, delivers under 2 Mbit/s and would need over 10 s more is a bottleneck. The receiver then tries every holder in turn, keeps any that is faster, and starts over after at most 5 s.

**Test.** `TestReceiverLeavesSlowHoldersForABusyOne`, which took 76 s of virtual time before.

**Cost.** A receiver whose own downlink is the limit changes its source without gain.
