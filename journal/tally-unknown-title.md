# A status under an unknown title counts

**Found by** an independent test of the fixes to the built-in programs. A row with `imeharibika` (spoiled) under `Hali` (condition) counts.

**Cause.** Only columns of remarks and statuses must be understood.

**Tried and undone.** Cells under a title without a known word had to be understood, unless the title was on a list of about 450 descriptive words. A second independent test saw 64 of 102 ordinary titles refused, such as `From`, `Township` and `Organización`, and the metadata of forms. No list of titles is complete, and a name under one looks like an unknown status.

**Fix, in part.** A known word for a defect with a count, as in `WET:20` or `20 wet`, is refused under any unknown title: `TestDefectCountUnderAnUnknownTitleIsRefused`. An unknown word is [a limit](tally-indistinguishable-sheets.md). `TestDescriptiveColumnsAreAccepted` has the sheets that must count.
