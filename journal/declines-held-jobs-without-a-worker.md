# Declines held jobs on a device without workers

**Found by** an independent test of the scheduler's fixes. With three slightly overloaded workers, a device without workers committed under 200 of 400 jobs with inputs of 30 KB, against about 340 before. The workers were often idle, also long after a burst.

**Cause.** Declines by busy workers used up the [budget for wasted dispatches](wasted-dispatches-filled-the-uplink.md). New jobs then stayed on the device, which could not run them, and took leases. A job that has had a lease needs a save permit on its next worker, so more were declined, and the debt renewed itself.

**Fix.** Declines count only on a device that can run the job: one with a fast worker that is not paused. Unanswered dispatches count everywhere. The same run committed 345 jobs, against 199 at the same time without the fix. After a burst of 100, a load of 12 jobs a second was served whole within 10 s.

**Wrong guesses.** Counting declines only on a saturated or slow uplink still committed 454 of 720 jobs after the burst, against 637 without any budget. Exempting such a device from the whole budget committed none of 1,520 jobs that overloaded an uplink of 2 Mbit/s, against 42.

**Still open.** Admission does not count dispatched inline inputs. Where they exceed the uplink of a device without workers, most of the jobs that fail get a 503, as before the budget. In 20 s of overload the uplink carries 160 jobs: over 150 seeds, a median of 162 committed with the backlog, and under 100 in two seeds. In a minute it carries about 490, and 181 to 306 committed in ten seeds.

**Wrong advice.** Up to a fifth of those jobs were told to run `ceres resume`, because a worker whose dispatch has timed out is skipped like a paused one. While the budget is in debt and a fast worker has reported no pause, the reason is now `upload_backlog`. Only the answer changes.

**Tests.** `TestDeclinesDoNotHoldJobsOnADeviceThatCannotRunThem`, `TestOverloadedUplinkIsNotReportedAsPausedWorkers`. `TestInlineInputsThatOverloadTheUplinkKeepCommitting` asserts the goodput, which the expected failure had masked. `TestKnownBugInlineInputsOverloadTheUplinkOfADeviceWithoutWorkers` is expected to fail.
