# `tally` checks itself

**Problem.** One flipped bit in a worker's memory turned 1,200 l into another total, which committed into a complete sum. Running each job twice is not allowed.

| Option | Why not, or why |
| --- | --- |
| A second set of totals | The test flips every copy of the value, as a fault before the copy would. It also doubles the memory of the totals. |
| A grand total | It misses a quantity under the wrong name, and is a plain copy if the sheet has one row. |
| Parse the input twice | It doubles the time, and stdin cannot be kept. |
| **A weighted sum modulo 2⁶⁴** | Chosen. Each digit of a quantity's text is multiplied by an odd hash of its row's names, and the same is computed from the output's bytes. An odd weight is invertible, so any change of one total is found. The output's half takes 4% of the native time. |

The risk is a false alarm, which would fail a correct sheet on every device. `FuzzChecksumAgreesWithParser` compares the two readers of digits; 228,000 runs found no difference.

It does not cover a fault in the input's bytes before they are parsed, one that skips a row, or one that gives a false question. A number with an exponent enters the checksum through the ordinary parser. The [sampled reruns](../docs/faulty-workers.md) remain for those.
