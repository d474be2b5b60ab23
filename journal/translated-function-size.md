# A translated function exceeded the compiler's memory

An independent test of the [translation](translation.md) uploaded a function with 255 KiB of `f32.convert_i64_u` and additions. The release ran it, and the new build refused it because compiling took over 256 MiB.

**Cause.** The replacement has 16 instructions. Only `copysign` fell back to a call in a large function.

**Fix.** One rule covers the long replacements: they are inline while the translated function fits the cap of 256 KiB, and calls after that.

**Tests.** `TestLargestFunctionOfReplacedInstructionsCompiles` has that function. On amd64, dense functions of 13 replaced instructions compiled at 40, 128, 200 and 255 KiB. With the calls forced everywhere, 10,000 generated functions agreed with the interpreter on amd64 and on arm64 under qemu.

**Cost.** Those calls are [slow](vector-calls.md#cost).
