# An invalid chunk length got status 500

**Found** by an independent test.

**Cause.** `net/http` returns an untyped error, which was taken for one of the node.

**Fix.** Every error from reading a request body is a 400 unless it is a timeout.

**Test.** `TestInvalidChunkLengthIsClientError`.
