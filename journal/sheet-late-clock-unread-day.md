# A clock that was behind went unnoticed on a device that had read no day

**Found by** an independent test of the clients. A member whose date was a day behind queued a delivery, had its clock set and returned. It counted yesterday, and both sums were complete.

**Cause.** The doubt came from a cache in memory, which only requests about sheets filled.

**Fix.** The record that begins a day has its writer's epoch, and an entry has that of its device. The flush saves the sheet without a day if another device had begun a later day by that epoch. Polling and storing the day log was not chosen: it leaves the time since the last poll open, and loads an idle mesh.

**Cost.** Two optional fields.

**Tests.** A case of `TestSheetsThatHaveWaited`; `TestQueuedSheetKeepsItsEpochAndItsSavedID`.

**A day that 0.2.0 has begun** has no epoch. A sheet that an upgraded device has queued under an earlier date is now saved without a day (`TestLateClockIsNoticedOnADayOfEarlierRelease`). On three real nodes both releases' sums were then incomplete, and with 31a1dc3 both had the delivery on the wrong day. The cost is an `assign` for each sheet that waits past midnight, if a device of 0.2.0 sends the next day's first sheet.
