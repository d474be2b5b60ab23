# A closing balance beside `Qty to order` is refused

**Found by** an independent test of the fixes to the built-in programs. 0.2.0 had summed these reports.

**Cause.** Any order column makes the balance a possible shortfall, which only exact arithmetic clears. That fails without an opening balance, and negates a loss that has its own sign.

**Tried and undone.** The first fix exempted any closing balance before any target. An independent test saw 900 counted where the movements left 40 and the target was 1,000. The second exempted only `Qty to order` on a card without an opening, and the next test saw the same 900 counted there. Both meanings of a negative issue or loss were also tried; that was undone with the rest, because it accepts more and could not be retested.

**Open.** `TestKnownBugCorrectReportsAreRefused`. Titling the balance `stock on hand` avoids it. `TestClosingBalanceBeforeATargetIsChecked` has the sheets that a fix must refuse.
