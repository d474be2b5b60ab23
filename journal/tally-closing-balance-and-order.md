# A closing balance beside `Qty to order` is refused

**Found by** an independent test of the fixes to the built-in programs. 0.2.0 had summed these reports.

**Cause.** Any order column makes the balance a possible shortfall, which only exact arithmetic clears. That fails without an opening balance, and negates a loss that has its own sign.

**Tried and undone.** The first fix exempted any closing balance before any target. An independent test saw 900 counted where the movements left 40 and the target was 1,000. The second exempted only `Qty to order` on a card without an opening, and the next test saw the same 900 counted there. Both meanings of a negative issue or loss were also tried; that was undone with the rest, because it accepts more and could not be retested.

The third compared a closing balance with each shortfall that its row could give, and refused the table if half of the rows matched. An independent test saw shortfalls summed where the target was written only once, or where `In transit` or `Returned` entered them. That is undone too.

**Fix, in part.** Negative issues and losses may have either meaning, and the arithmetic must still be exact.

**Test.** `TestCorrectReportsAreCounted`, `TestShortfallWithoutAnOpeningIsRefused`, `TestClosingBalanceBeforeATargetIsChecked`

**Open.** Beside a target or an order, a closing balance without an opening one is refused: `TestKnownBugClosingBalanceWithoutAnOpeningIsRefused`. The title `stock on hand` avoids that.
