# A live export knew only its own device's superseded jobs

**Found by** a reading of the export, and shown on three real nodes. `ceres export` exited with 6 on the device that had `superseded/`, and with 0 on the others. The same held for `merging` and `payload_lost`, whose jobs are in no listing at all.

**Cause.** The export took these from the local status.

**Fix.** Heartbeats name one member with such jobs, as they name one with unsent sheets. Every other device reports `unlisted_jobs`, and its export is incomplete. A survey would be more recent, but an export without sheets runs none, and the API has no other request for one.

**Cost.** Each node reads one directory a second. The report lags by up to a second and two heartbeats, and a leader of 0.2.0 does not pass it on.

**Test.** `TestExportReportsSupersededOutcomesOfOtherDevices`.
