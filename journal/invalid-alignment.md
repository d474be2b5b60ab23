# 32-bit workers ran a module with an invalid alignment

**Found by** the WebAssembly test suite on a 386 build. A load with an alignment of 2^31 was accepted and ran there, and was refused by 64-bit devices. The outcome of a job thus depended on its worker.

**Cause.** wazero compares `1<<align` with the natural alignment in an `int`, which is negative for 31 on a 32-bit machine.

**Fix.** The module reader refuses every exponent above 4, on all architectures. wazero checks the smaller ones correctly.

**Test.** `TestHugeAlignmentIsRefused`, which `scripts/compare-engines.sh` runs on 386.
