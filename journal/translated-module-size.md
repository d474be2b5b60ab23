# A translated module exceeded the compiler's memory

**Found** by an independent test of the fixes. A module of 1,400 functions with 500 `i32x4.trunc_sat_f32x4_s` each was refused, although the release runs it.

**Cause.** The inline replacements were [bounded per function](translated-function-size.md) only.

**Fix.** After 2 MiB of long replacements in a module, the rest are calls.

**Test.** `TestManyFunctionsOfReplacedInstructionsCompile`.

**Cost.** Those calls are [slow](vector-calls.md#cost).
