# A damaged queued sheet vanished from complete sums

**Found** by an independent test of the node, and by a reading of the code. With one bit of its file flipped, the sheet was missing from sums that exited with 0.

**Cause.** Every rejected entry was taken for a sheet that the mesh has seen. A file with a damaged header was not known to be a sheet.

**Fix.** Only a rejection that is the state of a saved sheet ends the report. A file without a readable header counts as an unsent sheet until it is removed or replaced.

**Test.** `TestDamagedSheetIsUnsentUntilRemoved`.
