# A remainder was arbitrary on arm64

An independent test of the sandbox found that C's `50800 % 60` committed another number in each run, under qemu-user.

**Cause.** wazero defines the result register twice and spills only the second value, so a reload of the quotient read an uninitialized slot.

**Fix.** `a - a/b*b`, with the divisor -1 replaced by 1 so that the minimum does not trap. [translation.md](translation.md) has the method and its cost.

**Test.** `TestMiscompiledInstructions`, case `remainder`. A first version with a plain `if` passed without the fix: it takes the merge after a `br_table`.
