# An exported sum was complete beside missing shards

**Found by** an independent test of the operator's tools. After `ceres sites accept`, an export of one of three directories exited with 6, but its `sum.json` was `complete` at 1 of 101 kg.

**Cause.** A sum from directories ignored the export's missing shards. Usually the absent devices made it incomplete, but the acceptance covered those.

**Fix.** It lists them in `failed_shards`, and is incomplete.

**Test.** `TestSumFromDirectoriesListsTheMissingShards`.
