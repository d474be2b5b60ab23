# The disk budget omitted the outbox

Found by a comparison of the documented promises. `--disk-budget` measured only the store, the blobs and the compiled programs, so the outbox could add 2 GiB. It now counts. `TestDiskBudgetCountsTheOutbox` shows it.

`damaged-*` still comes on top (`TestDiskBudgetCountsDamagedStores`): on real nodes, a device with a budget of 128 MiB held 134 MiB after it had copied its shards again.

**Tried twice, and undone.** Counting the directory kept that device at 79 MiB, but the operator must keep it until no shard is blocked, so a device that was over a third full could not copy its shards again. An independent test of that change damaged the stores of three nodes 40 s apart, at 45% of their budgets: 35 and 41 of 60 outputs became unreadable, against none without the change. With one damaged store and one dead node, new jobs timed out. Exceeding the budget is milder than that.

**Not tried.** Moving the intact blobs to the new replica would let its collector delete outputs whose records are only in the damaged store. Hard links avoid that, but the budget would have to count each file once, and the old store's own size would still displace copies.
