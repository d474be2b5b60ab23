# A closing balance beside `Qty to order` was refused

**Found by** an independent test of the fixes to the built-in programs. 0.2.0 had summed these reports.

**Cause.** Any order column makes the balance a possible shortfall, which only exact arithmetic clears. That fails without an opening balance, and negates a loss that has its own sign.

**Tried and undone.** The first fix exempted any closing balance before any target. An independent test saw 900 counted where the movements left 40 and the target was 1,000. The second exempted only `Qty to order` on a card without an opening, and the next test saw the same 900 counted there. Both meanings of a negative issue or loss were also tried; that was undone with the rest, because it accepts more and could not be retested.

**Fix.** The numbers decide, not the order column's title. Without an opening column, a closing balance is compared with each shortfall that the row could give, within 1% of the target. A table is refused if at least half of the rows that their movements do not explain match one. Negative issues and losses may have either meaning, and the arithmetic must still be exact.

**Test.** `TestCorrectReportsAreCounted`, `TestClosingBalanceWithoutAnOpeningIsComparedWithShortfalls`, `TestClosingBalanceBeforeATargetIsChecked`

**Cost.** A card of one or two rows can match by chance, and a plain `Balance` still needs its arithmetic; the title `stock on hand` avoids both. A `Final balance` that is a shortfall by numbers outside the sheet counts, as in 0.2.0.
