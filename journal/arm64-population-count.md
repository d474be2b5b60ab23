# A population count was 32 too large on arm64

An independent test of the sandbox found that `__builtin_popcount((signed char)-1)` committed 64.

**Cause.** A signed load sets all 64 bits of a register, and `i32.popcnt` counts them all.

**Fix.** Zero-extend, and use `i64.popcnt`. [translation.md](translation.md) has the method and its cost.

**Test.** `TestMiscompiledInstructions`, case `popcnt`.
