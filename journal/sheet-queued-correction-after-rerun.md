# The outbox dropped a correction that followed a rerun

**Found by** an independent test of the clients, with random sequences of queued corrections. A cut-off sender corrected 100 to 300, back to 100, to 100 with other line endings, and to 300. The sum was complete with 100.

**Cause.** The third correction ran the file again under a derived ID, although the outbox had printed the old one. So the last named a replaced sheet, and was taken for a late repetition.

**Fix.** A rerun records the sheet whose file it runs. A queued correction that restores a version follows that record to the current sheet.

**Test.** `TestQueuedCorrectionFollowsARerun`. Three real nodes now sum 300, and three runs of the random sequences had no wrong total.

**Cost.** One optional field.
