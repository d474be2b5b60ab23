# The translation made a SIMD job exceed its time limit

An independent test of the [translation](translation.md) ran a C checksum that shifts bytes in eight vectors. The release committed its result after 3.5 to 4.4 s, and the new build committed the limit `time` in 6 of 6 jobs.

**Cause.** 21 SIMD instructions on amd64 and 14 on arm64 had become calls, and a call spills every live vector. Loops took up to 5.4 times as long, against a margin of 2. No SIMD loop had been timed.

**Fix.** Each is now an inline sequence of instructions that need no workaround. None went back to wazero's own code, whose temporaries the register allocator can evict. A shuffle of its first operand alone takes one swizzle instead of two. The cache has a new format.

**Tests.** `TestVectorInstructionsAreReplacedInline` and `TestTranslationKeepsTheRecursionDepth` fail with calls. `TestVectorReplacementsAgreeOnBoundaryValues` compares each replaced SIMD instruction that has no immediate with the interpreter, on 5,000 inputs. On amd64, 200,000 inputs also gave the same bits as wazero's own code, including those of NaNs. None of 100,000 generated functions differed on amd64, on 386, or on arm64 under qemu. The checksum commits its result after 2.9 to 3.2 s.

## Cost

Milliseconds of CPU time in `ceres check` for 51 million executions and as many additions, over eight live vectors. Each is the fastest of five runs on a busy Xeon. arm64 was not timed, for lack of hardware.

| Instruction | Untranslated | Before | Now |
| --- | --- | --- | --- |
| `i8x16.shl` and `shr_u` by constants | 81 | 295 | 67 |
| `i8x16.shr_u` by a variable | 45 | 152 | 76 |
| `i8x16.shr_s` | 60 | 155 | 78 |
| `i8x16.popcnt` | 56 | 152 | 86 |
| `i8x16.shuffle` of one operand | 36 | 65 | 32 |
| `i32x4.extadd_pairwise_i16x8_u` | 50 | 155 | 53 |
| `i32x4.trunc_sat_f32x4_s` | 66 | 182 | 147 |
| `i32x4.trunc_sat_f32x4_u` | 79 | 171 | 132 |
| `i32x4.trunc_sat_f64x2_s_zero` | 53 | 155 | 84 |
| `i64x2.abs` | 34 | 153 | 41 |
| `i64x2.mul` | 58 | 145 | 91 |
| `i64x2.extmul_low_i32x4_u` | 71 | 149 | 90 |
| `f32x4.min` | 59 | 148 | 62 |
| `f32x4.max` | 67 | 147 | 64 |
| `f32x4.convert_i32x4_u` | 68 | 153 | 62 |
| `f64x2.convert_low_i32x4_u` | 35 | 153 | 40 |

`trunc_sat_f32x4_s` stays at about twice its time (58 and 113 ms in the fastest of 15 runs), because no safe instruction reaches the processor's vector conversion. A multiplication in place of its shift was no faster.
