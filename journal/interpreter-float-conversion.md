# An integer converted to the wrong float on 32-bit devices

An independent test of the sandbox found that `(float)70368744177665` was one unit too large.

**Cause.** Go's 32-bit runtime rounds magnitudes from 2^46 to 2^47 incorrectly.

**Fix.** Below 2^53, convert through f64, which is exact. [translation.md](translation.md) has the method and its cost.

**Test.** `TestMiscompiledInstructions`, case `conversion`.
