# A clock that was behind went unnoticed on a device that had read no day

**Found by** an independent test of the clients. A member whose date was a day behind queued a delivery, had its clock set and returned. It counted yesterday, and both sums were complete.

**Cause.** The doubt came from a cache in memory, which only requests about sheets filled.

**Fix.** The record that begins a day has its writer's epoch, and an entry has that of its device. The flush saves the sheet without a day if another device had begun a later day by that epoch. Polling and storing the day log was not chosen: it leaves the time since the last poll open, and loads an idle mesh.

**Cost.** Two optional fields; a day that 0.2.0 has begun has no epoch, and gives no evidence.

**Tests.** A case of `TestSheetsThatHaveWaited`; `TestQueuedSheetKeepsItsEpochAndItsSavedID`.

**Left open.** Asking whenever the day has no epoch would put every sheet that waits past midnight in doubt during an upgrade, as in [the outage over midnight](sheet-outage-over-midnight.md). `TestKnownBugLateClockIsUnnoticedOnADayOfEarlierRelease` shows the gap.
