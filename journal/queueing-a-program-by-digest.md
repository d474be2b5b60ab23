# A cut-off node did not queue a program by its digest

**Found by** an independent test of the clients. `ceres submit sha256:DIGEST FILE --queue` exited with 6 on a cut-off node that had the module.

**Cause.** The command first reads the digest from the shared files, which needs a majority, and used the bare digest only after `not_found`.

**Fix.** With `--queue`, it also does so if that read is unavailable. If the node lacks the module, it reports the read's error, with exit code 6 as before.

**Cost.** The read still takes `--timeout` first. A shorter one would fail on a slow mesh that has published the module.

**Test.** `TestCutOffNodeQueuesAProgramByDigest`.
