# A closing balance beside `Qty to order` was refused

**Found by** an independent test of the fixes to the built-in programs. 0.2.0 had summed these reports.

**Cause.** Any order column made the balance a possible shortfall, which only exact arithmetic cleared. That negated a loss that had its own sign.

**Fix.** A closing balance is stock if the card has issues and the order follows it. The arithmetic tries both meanings of a negative issue or loss.

**Test.** `TestCorrectReportsAreCounted`
