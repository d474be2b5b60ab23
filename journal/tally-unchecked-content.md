# Unknown remarks and functions counted

**Found by** a review of the recorded limits. "wet and thrown away" was stock, and so was a stale result of `IF`. "Whole valley", 15% below the sum, was a site.

**Cause.** What `tally` could not check, it accepted.

**Fix.** Every remark must be understood. Every formula in a column that the quantities depend on must be evaluated, so the evaluator also has comparisons, `IF`, `IFERROR`, `ROUND`, `MIN`, `MAX` and table references. A site with a word such as "whole" is refused within 50% of the sum.

**Test.** `TestStatusUnderAnyTitleIsRead`, `TestFunctionResultsAreChecked`, `TestAmbiguousCellsAreRefused`

**Cost and wrong guesses.** Free remarks need the title `other`, and lookups must be pasted as values. A wrong total under an unknown label cannot be told from a large site, nor a status under an unknown title from a brand: `TestKnownBugUnrecognizableRowsCount`. All these fixes added 69 KB to a module that had 15 KB to spare, and inlining less took them off again.
