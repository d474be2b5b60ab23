# Halving the time of a sheet

**Problem.** The target was half the CPU time of `83571f4` for 1,000 rows. [Declared meanings](tally-declared-meanings.md) had gained a quarter for stock, and nothing for deliveries or workbooks. An earlier study had found a flat profile, and concluded that only a faster engine would help.

## The roofline

A Go program that prints one byte takes 1.3 ms in the sandbox. A sheet of 1,000 rows has 26 KB. It needs three passes over about that many bytes (split, write, check the output) and four hash lookups a row. A loop over bytes, measured by the CSV reader's share, takes about 18 ns a byte here, because each load has a bounds check and each branch of Go's code goes through a dispatch table. That gives about 3 ms in all. The sheet took 13.2 ms, and takes 7.7.

I profiled with `perf` and wazero's `perfmap` build tag, and added up each function's blocks. No function had over 5%, but the families did: CSV and its cleaning about 20%, maps 10%, allocation 8%, and a tail of about 45 small calls a row. A call is dear, because Go passes its arguments through linear memory.

## Each change

The modules ran alternately in one sandbox, on a busy machine. Each figure is the 10th percentile of 100 runs, in ms of CPU time; differences under 0.3 ms or 5% are noise. Each row includes those above it.

| Change | 40 rows | 1,000 rows | 1,000 deliveries | Workbook of 1,000 | Module, KB |
| --- | --- | --- | --- | --- | --- |
| `83571f4` | 3.6 | 17.6 | 25.5 | 43.1 | 4,209 |
| The start | 4.3 | 13.2 | 24.2 | 37.2 | 4,235 |
| A CSV reader that slices one string, and notes whether a row needs cleaning | 4.2 | 11.0 | 20.6 | 38.9 | 4,186 |
| Word lists in a table of offsets, not in maps | 3.5 | 10.1 | 19.9 | 36.2 | 4,174 |
| Linear probing for spellings and groups; groups in blocks | 3.9 | 9.3 | 19.1 | 36.6 | 4,179 |
| Early exits for plain rows; no `cmp.Or` of errors; short decimals | 3.7 | 8.0 | 17.5 | 36.6 | 4,182 |
| A waybill is folded once | 3.6 | 7.8 | 12.6 | 35.9 | 4,183 |
| One loop for a plain XML tag | 3.7 | 7.8 | 13.2 | 26.3 | 4,192 |
| Rejected: growing the stack at the start, and configuring the collector late | 3.6 | 7.7 | 12.5 | 25.7 | 4,193 |
| No nil checks in the runtime | 3.5 | 7.7 | 13.2 | 25.9 | 4,091 |
| Rejected: the earlier collector | 3.3 | 7.5 | 12.5 | 26.3 | 4,051 |

The stack and the collector's settings had about 8% of a small sheet's profile, and removing them gained nothing that I could measure. The earlier collector gained only size, and the largest sheets have under 1 MiB of memory to spare, so I left it. [performance.md](../docs/performance.md#programs) has the result on a quiet machine, where the factor is larger.

`encoding/csv` allocates a string for each row, needs a second pass for a lone CR, and cannot say that a row is clean. Its replacement is compared with it on 30,000 random texts in each test run. The whole old and new logic also gave the same output, messages and options for 300,000 mutated sheets and workbooks, of which 47,057 count.

## What remains

- **Small sheets are barely faster than in `83571f4`.** Of 3.5 ms, 1.3 are the empty program and 1.1 more are there with one row: the larger module's instantiation, the packages' initializers and the header. A snapshot after those gained nothing in the earlier study, because copying it costs as much.
- **A workbook** is inflated twice, since its merged cells follow its rows, and has about 30 tags a row.
- The rest needs another compiler or engine. The module of `83571f4` ran 2.3 times as fast in wasmtime.

## Wrong guesses

- A flat profile was taken to mean that the program could gain nothing. Six changes of 7 to 28% each did it.
- The new questions and repairs had added 55 KB to the module, which would have refused inputs that `83571f4` took. Dropping `encoding/csv` gave back 48 KB.
