# The test cache hid changes to the binary

**Found by** a test that passed with its fix taken out, and was marked `(cached)`.

**Cause.** The tests in `cmd/ceres` and `test` run `go build` in `TestMain`. Go's cache keys a result by the test binary, from which the linker drops the node's code, and does not see what a subprocess reads. A repeated local run could so report the result of an earlier commit. A machine with an empty cache was not affected.

**Fix.** The README's command and `.ci/run` pass `-count=1`. No test checks this.
