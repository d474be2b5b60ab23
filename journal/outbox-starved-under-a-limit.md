# Queued sheets starved under a load limit

**Found by** the audit, with 1,000 processes behind backhauls of 10 Mbit/s. Two sheets were saved after 164 and 273 s, and five not before their site was destroyed.

**Cause.** Sending a sheet takes about 27 requests, most of them in sequence. Each competed with other clients for a fraction of a token, and one refusal restarted every sheet in flight.

**Fix.** A request of a flush that the rate or concurrency limit refuses is repeated past both limits, after a random delay. The delays of one outbox follow each other, for two requests a second. A listing, which only sheets beside imported jobs need, waits 10 s on average. Clients' own sums are still refused.

The audit's `sum outbox` no longer says that no time is promised. A run whose `--max-duration` omits a fault now fails `health`.

An independent test with recorded histories then found that sheets waited for all queued jobs, and that none left beside busy workers. Sheets now go first, and interrupt the other jobs within 10 s. Their requests are repeated after any refusal. That alone saved none in 120 s: jobs of 1 s kept the queue above the limit for a short record. So a bypassing request may also join a queue of up to 8 s. Four sheets then left within 20 s in both cases.

**Cost.** Other queued jobs wait for the sheets. Each device with a nonempty outbox adds up to two requests a second to a congested mesh.

**Tests.** `TestQueuedSheetIsSavedUnderALoadLimit`, `TestOnlyAMarkedRequestBypassesTheLoadLimits`, `TestQueuedJobsDoNotDelayASheetUnderALoadLimit`, `TestQueuedSheetIsSavedBesideBusyWorkers`, `TestMarkedShortJobJoinsAQueueOfLongJobs`. The audit with 1,000 processes was not repeated.
