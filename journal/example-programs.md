# Fitting the example programs into a job

A Go module is at least 2.2 MB, and its runtime takes 3 MiB of the 16 MiB. The examples are in Go anyway, so that changing one needs no other toolchain.

## tally

`1.200` is 1.2 or 1200, and the row that tells which may be the last. Guessing from the delimiter would be silently wrong by a factor of 1,000, and the input is too large to hold for a second pass. So each total is kept under both decimal marks, each mark is ruled out by the first quantity that contradicts it, and a file that stays ambiguous is an error.

Running 76 respellings of the sample (delimiters, encodings, number formats, titles) found two silent splits of one total, by a final period and by full-width letters, and rejections of a `Total` row labelled in another column, of `350-` and of `1.200E+03`. All are fixed. `1.23E+05` stays an error, because a spreadsheet has rounded it.

The first version took 4.8 s for a 5 MB sheet, and a second run exceeded the time limit. Fast paths for plain ASCII cells and plain numbers gave 2.2 to 2.4 s, with up to 15 MiB of memory. `SetGCPercent(50)` gave 8.5 MiB, and 1.6 to 1.9 s on a less busy machine.

## route

Lines are stored back to back, with one flag byte per vertex, and vertices at one position are linked in a cycle found by sorting. That needs 25 bytes a vertex and no map or edge list: 196,000 positions take 10 MiB and 2.3 s. None of 49 respellings of the sample was misread.

The large test first disagreed with Bellman-Ford by 3%. Its generator had given two roads the same position by chance, which is a junction.

## triage

A full decode of 12 megapixels needs 18 MB, so the decoder keeps only block means and sums of the AC coefficients. It was tried on the four 12-megapixel phone photos of Debian's `forensics-samples-files`, none of which shows water. Their positions match ExifTool's.

| Blur score | Original | Gaussian 2 px | 4 px | 8 px |
| --- | --- | --- | --- | --- |
| Energy at frequencies of 3 and above | 0 to 0.36 | 0.56 to 0.60 | 0.59 to 0.62 | 0.56 to 0.58 |
| Energy at even frequencies (chosen) | 0 to 0.25 | 0.21 to 0.48 | 0.50 to 0.65 | 0.73 to 0.77 |

The first saturates because a plain gradient has energy at every odd frequency. A 20-pixel motion blur scores 0.45 to 0.67. The threshold was chosen on the same four photos, and the water colours are not fitted to any data.

Dropping `fmt` and `encoding/json` cut the module from 3.13 MB to 2.35 MB, which raises the largest photo from 5.3 MB to 6.0 MB. One of the four, at 6.3 MB, still does not fit.

## A line counter in three languages

The programs of [writing-jobs.md](../docs/writing-jobs.md), in three runs of `ceres check` on 4.8 MB, on a shared AMD EPYC virtual machine:

| Compiler | Module | CPU time | Memory |
| --- | --- | --- | --- |
| Go 1.26 | 2.6 MB | 50 to 104 ms | 2.9 MiB |
| Rust 1.63 | 73 KB | 35 to 69 ms | 1.1 MiB |
| clang 14 | 19 KB | 30 to 31 ms | 128 KiB |
