# `tar` of a busy node exited with 1 because of the commit marker

**Found by** a review of the [commit marker](restore-in-place-after-a-crash.md). 0.2.0 does not have it.

**Symptom.** With 100 MB of blobs and 1 to 200 jobs a second, GNU tar 1.34 said `./replica: file changed as we read it` in 24 of 180 runs.

**Cause.** The marker was replaced in `replica/`, and tar compares a directory's change time before and after everything below it.

**Fix.** The marker has a directory of its own, which tar reads in microseconds. None of 180 runs reported it. Three reported the store's log, which a busy node appends to; with 0.2.0, six did.

**Test.** `TestCommitMarkerChangesNoOtherDirectory`.
