# `ceres leave` succeeded without lowering the field size

**Found by** an independent test of the core.

**Symptom.** A device lost its link for 6 s during `leave`. The command exited with 0, but the field size stayed 4, so the remaining three stopped at their next failure.

**Cause.** Any view without the process counted as the answer to its request, also one that had evicted it as silent.

**Fix.** Only a decision that removes the device and lowers the field size counts. After any other, the process joins again, and the request fails with 503.

**Test.** `TestEvictionIsNoPermanentLeave`.
