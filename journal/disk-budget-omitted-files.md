# The disk budget omitted the outbox

Found by a comparison of the documented promises. `--disk-budget` measured only the store, the blobs and the compiled programs, so the outbox could add 2 GiB. It now counts. `TestDiskBudgetCountsTheOutbox` shows it.

`damaged-*` still comes on top (`TestDiskBudgetCountsDamagedStores`). Counting it is one line, and was undone: the operator must keep that directory until no shard is blocked, and a device that was over half full would have no space to copy its shards again.
