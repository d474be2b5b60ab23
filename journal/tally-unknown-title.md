# A status under an unknown title counted

**Found by** an independent test of the fixes to the built-in programs. A row with `imeharibika` (spoiled) under `Hali` (condition) counted.

**Cause.** Only columns of remarks and statuses had to be understood.

**Fix.** If no word of a title is known, its cells must be understood as remarks are, or be codes, dates or addresses. A list of descriptive titles, such as `Category` and `Driver`, keeps ordinary sheets accepted.

**Test.** `TestCellsUnderAnUnknownTitleMustBeUnderstood`, `TestUnrecognizableRowsAreRefused`

**Cost.** A descriptive column with an unlisted title must be titled `other`. In public inventories that the list had not been tuned on, that was 4 of 96 accepted columns, each put beside a site, an item and a quantity; their words were then added. None of 346 whole files changed its result, but only 10 of them are accepted.

**Limit.** Under a descriptive title an unknown word is also a valid name, so refusing it refuses every such sheet: `TestKnownBugUnknownStatusInADescriptiveColumnCounts`.
