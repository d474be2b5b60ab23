# A queued job was shown as a mismatch after its shared input changed

**Found by** reading the page's code, and reproduced in a browser.

**Cause.** The page checks a job with its own ID by submitting it again. A cut-off page names its shared inputs, and a name had come to mean a later version.

**Fix.** Unless the outbox has rejected the entry, the check uses the saved job's versions for those names.

**Test.** `TestWebPageAcceptsAQueuedJobAfterItsSharedInputChanged`.
