# A queued job was shown as a mismatch after an upgrade

**Found by** an independent test of the web page. A saved `tally` job with its own ID read "Not counted", with "a different program".

**Cause.** The page checks such a job by submitting it again, and the program's name had come to mean a later release.

**Fix.** A mismatch of the program alone is accepted if the outbox has not rejected the entry and the job has the program that was queued.

**Test.** `TestWebPageAcceptsAQueuedJobAfterItsProgramChanged`.
