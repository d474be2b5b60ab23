# An older version was read just after a blocked shard had returned

**Found by** a review of the [partial repair](shared-repair-blocked-shard.md) after the mild step.

**Symptom.** Five of nine real nodes were restored from backups and took the mild step, with round trips of 100 ms. Some of 300 names had lost version 2, and had version 3 in a blocked shard. When the other four returned, 7 and 13 names read as version 1 although version 3 was readable, in two of three runs.

**Cause.** A lookup reads beyond the end of a log to find blocked shards, but ignored an entry that it found there. Only the next listing filled the gap, and the previous one is cached for up to 30 s.

**Fix.** The lookup fills the gap itself, and reads the log again. It also decides before its read whether the repair is partial, because another lookup may finish it meanwhile.

**Test.** `TestVersionBeyondAGapIsReadOnceItsShardReturns`. No real node read an older version in three runs. In one of them the script read no version at all within 60 s of the return, which is not traced. Before the return, lookups in that mesh, with about 40% of its shards blocked, took over 8 s with and without the fix.

`TestBlockedShardStopsNoLookupAfterTheMildStep` expected the older version beside a readable newer one. It now expects the newer one, and that a complete listing ends the repair.

**Cost.** One write per missing entry, which the repair would make later.
