# A balance beside a target was judged by its title

**Found by** an independent test of the fixes to the built-in programs. `Target 1000, Received 100, Final balance 900` gave 900 on hand, and a correct stock card with `Target stock` was refused.

**Cause.** "Final" and "Closing" always meant stock, and "Balance" beside a target never did.

**Fix.** Beside a target or an order, either needs an opening stock or issues, and must equal what its row's movements leave.

**Test.** `TestBalanceBesideATargetNeedsItsArithmetic`

**Cost and wrong guesses.** Such a card with an omitted movement needs the title `Stock on hand`.
