# 0 < (a & b) was evaluated with swapped operands

An independent test of a single node found, by comparing generated functions with Node.js, that `0 < (4 & 4)` was false.

**Cause.** The compiler fuses an `and` and a comparison with zero into a bit test, whichever side the zero is on.

**Fix.** Add zero to the right operand of each ordered comparison, unless it is a nonzero constant. Matching the pattern would not do, because either operand can come through a local. [translation.md](translation.md) has the method and its cost.

**Test.** `TestMiscompiledInstructions`, case `zero below a mask`.
