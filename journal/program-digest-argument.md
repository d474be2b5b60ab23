# `ceres run` refused a digest

**Found** by an independent test.

**Cause.** The command checked its argument as a name, although the API takes a digest.

**Fix.** A digest is read as a published file, or else passed to the node.

**Test.** `TestProgramMayBeDigest`.
