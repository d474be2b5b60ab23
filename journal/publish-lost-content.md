# Publishing a lost file again stored nothing

**Found** by an independent test of the API, which deleted every copy of a file's blob. `publish` exited with 0, and jobs still failed.

**Cause.** The committed job of that digest was taken for the content.

**Fix.** A publication opens the content. If that fails it stores the file under a further job ID, which readers try in turn. The publisher's own cached copy also passes that check.

**Test.** `TestPublishingAgainRestoresLostContent`.

**Cost.** Publishing known content may fetch it once.
