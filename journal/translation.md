# Working around wazero's miscompilations

wazero v1.12.0 gave wrong results for ordinary C. No later release exists, and a `replace` directive would not reach programs that import `embedded`. So a worker rewrites the affected instructions before it compiles a module, and the compilation cache has a new format.

## The whole kind

The register allocator spills a value only at its last definition, and does not know of branches within one instruction's machine code. I read both back ends for every sequence that allocates a register while a modified or redefined temporary is live, or in one branch. Besides the reported instructions, that gave:

- amd64: `convert_i64_u`, `clz` and `ctz` without LZCNT, and 37 SIMD instructions.
- arm64: 15 SIMD instructions.

These come from reading, and were not each seen to fail. For `clz` and `ctz`, 10,000 generated functions on an emulated Nehalem agreed without the workaround too.

Instructions are replaced inline. Most of the SIMD ones first became a call to a function of that instruction alone, which [was too slow](vector-calls.md). The interpreter gets no calls, which would use one of its 8,000 frames.

The original is validated first, because an added local or global could make an invalid index valid.

## Checks

`TestEnginesAgree` compares generated functions with the untranslated ones in the 64-bit interpreter, on six inputs each. ARM ran under qemu-user, never on hardware.

| Build | Differences without the translation | With it |
| --- | --- | --- |
| amd64 | 722 of 100,000 | 0 of 100,000 |
| arm64 | 20 of 10,000 | 0 of 100,000 |
| 386 | 1,256 of 100,000 | 0 of 100,000 |
| arm | Not run | 0 of 10,000 |
| amd64 as Nehalem | Not run | 0 of 10,000 |

The WebAssembly 2.0 test suite passes with 1,558 of its modules passed through the translation, on amd64, arm64 and 386. On 386 I skipped its invalid modules and the uninstantiable ones of `elem.wast`. There wazero's validator panics on a huge index, which a pool reports as an invalid module, and accepts an [invalid alignment](invalid-alignment.md).

Two mistakes of mine:

- The decoder first lacked the six `splat` instructions. The generator draws from the same table, so only the specification's suite showed it. `TestEveryValidInstructionIsTranslated` now checks the table against wazero's validator.
- A function of 256 KiB of `clz` or `copysign` newly exceeded the compiler's memory. Both now have a shorter form for that case.

## Cost

CPU time on a busy Xeon, three alternating runs each. Run time on ARM was not measured.

| Program | Compiling, before | After | Run, before | After |
| --- | --- | --- | --- | --- |
| tally, 4.15 MB | 2.02 to 2.18 s | 1.98 to 2.17 s | 2.47 to 2.92 s | 2.29 to 2.74 s |
| route, sample | 1.58 to 1.89 s | 1.86 to 2.21 s | 8.4 to 11.4 ms | 8.4 to 12.6 ms |
| triage, sample | 20 to 31 ms | 25 to 27 ms | 104 to 122 ms | 106 to 109 ms |

Validation and translation take 0.2 s of those compilations for a Go program. Modules grow by at most 0.5%, and the compiler's memory by 1 MiB. `spin` is unchanged, and so is the speed score.
