# The CPU time of `triage`

**Problem.** A photo of 12 megapixels took 190 to 450 ms, depending on the machine, and 3.6 times as long as native code. About two fifths of that was the network, which costs the same for any size.

Each figure is the least of five alternating runs of `ceres check`, in ms, on a busy machine. Each row includes those above it, except that the last replaces the prototype's loop.

| | DJI, 3.9 MB | Canon, 3.6 MB | The sample, 44 KB |
| --- | --- | --- | --- |
| Before | 189 | 239 | 95 |
| Energies by tile, for the [blur score](triage-blur.md#burnt-in-text) | 228 | 283 | 86 |
| SIMD in the network; a copy of the block loop with the bit reader in locals | 98 | 108 | 25 |
| **A loop without calls for the common symbols** | 92 | 91 | 22 |

The network's four partial sums became the four lanes of a vector, so its results keep their bits. The last loop handles only short codes of nonzero coefficients between markers, and returns to the general loop for anything else. So errors and the end of a block are still written once. It adds squares of quantized values in zigzag order, which saves two loads, and their bounds checks, per coefficient.

Of 240 re-encoded, truncated and damaged photos, all baseline ones gave the same output or error before and after. The blur of 13 progressive ones moved by up to 0.03, because their estimate is no longer rounded down.

**What remains** is about 50 ms for 4 MB of Huffman codes, whose every symbol depends on the one before, and 20 for the thumbnail and the network.
