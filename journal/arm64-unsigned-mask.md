# An unsigned (a & b) > 0 was false on arm64

An independent test of the sandbox found that `(4 & 4) > 0` took the wrong branch.

**Cause.** The compiler fuses the two into `ands`, which clears the carry flag that `cmp` would set.

**Fix.** That of the [swapped comparison](masked-comparison.md). [translation.md](translation.md) has the method and its cost.

**Test.** `TestMiscompiledInstructions`, case `mask above zero`.
