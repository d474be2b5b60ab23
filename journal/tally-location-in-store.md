# Shelves in "Location" were still sites

**Found by** an independent test of the fixes to the built-in programs. It happened after a column `Store`, and below the title `Warehouse: Central`.

**Cause.** Only another site column competed with `Location`.

**Fix.** Both are errors, except for deliveries, which go from a warehouse to sites.

**Test.** `TestLocationInAStoreIsRefused`
