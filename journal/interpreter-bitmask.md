# i64x2.bitmask read the wrong bit on 32-bit devices

An independent test of the sandbox found that the mask of (3000000000, -4294967296) was 0 instead of 2.

**Cause.** The interpreter converts lane 1 to Go's `int`.

**Fix.** Extract each lane and take its sign bit. The interpreter's other conversions to `int` are stack indexes, rotation counts and atomics, which are disabled. [translation.md](translation.md) has the method and its cost.

**Test.** `TestMiscompiledInstructions`, case `bitmask`.
