# i64x2.bitmask lost a lane on arm64

An independent test of the sandbox found that the mask of (-1, 0) was 0 while 32 integers were live.

**Cause.** A 64-bit intermediate lives in the 32-bit result register, which is defined three times.

**Fix.** Every `bitmask` gathers the sign bits of each half by a multiplication. [translation.md](translation.md) has the method and its cost.

**Test.** `TestBitmaskUnderRegisterPressure`.
