# A float select took the wrong operand on amd64

An independent test of the sandbox found that `c ? 900 : 5` and `copysign` in C committed wrong values.

**Cause.** Reloading an operand into its preferred register evicted a modified temporary. The float `select`, `copysign` and `f64x2.convert_low_i32x4_u` each have one.

**Fix.** Select and combine the bits as integers; the conversion goes through the signed one. An untyped `select` needs the operand types, so the translation tracks them. [translation.md](translation.md) has the method and its cost.

**Test.** `TestMiscompiledInstructions`, cases `select` and `copysign`; `TestEnginesAgree`.
