# An outbox that filled the disk was never submitted

**Found** by an independent test of storage. A cut-off node queued inputs until `disk_full`; 70 s after the mesh returned, none of 33 jobs was saved.

**Cause.** A submission needs space above the reserve, and the outbox had taken all of it.

**Fix.** An entry claims its size before it is written, and the outbox's submissions may use half of the reserve, like jobs under way. Leaving headroom would not suffice, because other jobs can take it.

**Test.** `TestOutboxSubmitsFromDiskReserve`.
