# The earlier sample is refused

**Found by** an independent test of the fixes to the built-in programs. The last release's `sample.csv` needs the title `quantity received`.

**Cause.** Under a plain `Quantity`, it has the form of two counts with one mistyped cell:

| One site | First day | Next day | Right total of rice |
| --- | --- | --- | --- |
| Earlier sample | Rice 82.5, water 1200 | Rice 17.5, water -350 | 100, the sum |
| Two counts | Rice 100, oil 10 | Rice 90, oil -2 | 90, the last |

**Fix.** None is sound. The titles, the pattern of dates and the signs are equal. The files differ in the size of the second number, the order of rows, and items or sites that appear on one day only. But stock can fall from 82.5 to 17.5 in a day, rows can have any order, and a recount can be partial. A rule that accepts the sample therefore adds up some recounts. The refusal stays, and names the edit.

That release's manual agrees: several rows of one item add in "a ledger in which a negative quantity offsets another", and "any other second row may be a recount, and is an error". No negative quantity offsets the sample's rice. That release summed it only because the negative water made the whole sheet a ledger.

**Test.** `TestEarlierSampleCountsAfterTheAdvisedEdit`
