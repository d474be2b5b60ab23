# A closing balance beside `Qty to order` was refused

**Found by** an independent test of the fixes to the built-in programs. 0.2.0 had summed these reports.

**Cause.** Any order column made the balance a possible shortfall, which only exact arithmetic cleared. That negated a loss that had its own sign.

**Fix.** The arithmetic tries both meanings of a negative issue or loss. Without an opening balance, `Closing balance` is stock if the card has issues and `Qty to order` follows it.

**Regression.** The first fix exempted any closing balance before any target. A second independent test saw 900 counted where the movements left 40 and the target was 1,000, also under `Solde final`.

**Test.** `TestCorrectReportsAreCounted`, `TestClosingBalanceBeforeATargetIsChecked`

**Cost.** Before any other target, a balance that the row's movements do not give must be titled `stock on hand`.
