# A test node lost its port while it restarted

**Found by** CI: `TestStoreBehindItsCommitMarkerStaysRestored` failed once with "address already in use".

**Cause.** The test's. Nodes in the tests of `internal/node` listened on an ephemeral port, and restarted on the same one. Another socket took it in between.

**Fix.** Those nodes get ports below the ephemeral range, as the harness's do. No check has changed.
