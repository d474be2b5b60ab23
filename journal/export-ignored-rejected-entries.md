# A live export was complete beside a rejected outbox entry

**Found by** an independent test of the operator's tools. A queued job was rejected because another device had used its ID. `ceres export` on that device exited with 0.

**Cause.** It checked only `queued_jobs`, which omits rejected entries.

**Fix.** If the node reports `outbox_rejected`, the export counts the entries under its prefix that the mesh has not saved, by the rule of `sum --prefix`.

**Test.** `TestExportReportsARejectedOutboxEntryUnderItsPrefix`.
