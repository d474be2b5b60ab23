# The item "Aggregate" was skipped as a total

**Found by** an independent test of the built-in programs. It happened in sheets that name their site once.

**Cause.** A row without a site was taken for one that cannot be counted, although it inherits a site.

**Fix.** Such a row is classified like one with a site, unless its item says "total". "Aggregate" and "Combined kits" are items, or a question if they equal the rows above.

**Test.** `TestItemIsNotSkippedAsATotal`
