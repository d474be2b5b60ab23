# "All bags" counted as an item

**Found by** an independent test of the fixes to the built-in programs. No release had this. Conversely, `Aggregate (t)` and `Overall` were still skipped if they equalled the rows above.

**Cause.** The exception for "Combined kits" covered every label with a packaging word, and that for gravel only one spelling.

**Fix.** The first word decides. "Aggregate" with any unit, and combined kits or sets, are goods unless they equal the rows above, or those of their unit. These and "Overall" are refused instead of skipped.

**Test.** `TestTotalLabelIsToldFromGoods`

**Cost and wrong guesses.** A total row with a site and the item `Overall` must be deleted or renamed.
