# A restored outbox of format 2 revived a withdrawn sheet

**Found by** an independent test with random histories. On real nodes, 53b4c6b queued a correction, and the same file was sent through another node and withdrawn after the upgrade. The outbox came back from a backup, and the sum was complete with the file.

**Cause.** Such an entry has no time, so it took that of the flush, and was newer than each decision of its device.

**Fix.** It is treated as a delayed request, which overrides no decision. The sum asks.

**Test.** A case of `TestSheetsThatHaveWaited`.
