# Busy workers were reported as paused

**Found by** an independent test of admission. While the only worker's runs had lasted over 12 s, 11 of 12 jobs got a 429 that advised `ceres resume`.

**Cause.** Such a worker reports that it accepts no jobs, as a paused one does. One that declines because of its uplink reports no queue. Neither counted as busy.

**Fix.** The refusal is `queue_wait` if this device is only busy, or if a fast worker's last report accepts jobs or shows a wait of 12 s. The same run gives that reason for every refusal.

**Cost.** A paused worker whose last run exceeds 12 s counts as busy until its next report.

**Test.** `TestBusyWorkersAreNotReportedAsPaused`.
