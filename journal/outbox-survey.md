# A sum trusted old and partial evidence about outboxes

**Found by** a review of [counting-once.md](counting-once.md), and shown on real nodes by an independent test of the sheets. A sum exited with 0 at 5,000 kg while a correction to 50 kg was queued, in two ways: just after a cut, and for as long as a second device also had a queued sheet.

**Cause.** The sum read the view, which notices a cut after about 6 s, and the heartbeats, which name only the queueing device with the greatest ID. If that was the sum's own device, or an accepted one, it hid all others.

**Fix.** Each sum runs a round of its own before it lists (`tree/outbox_survey.go`). The votes say who answered. A member with unsent sheets adds an extension whose tag is its index, so relays of the earlier release merge these by union. A view change ends a round, and under churn there is one each second, so the survey keeps its evidence by device ID across rounds. No acceptance covers a member that reports unsent sheets.

A count of silent members in the heartbeat was the other design. It delays every sum by two heartbeats, and names nobody, so an acceptance could not tell senders from other devices.

The heartbeat's name stays, because it is all that a member of the earlier release reports or reads.

**Cost.** One round over all members for each sum. While a member is silent or still sending, the sum takes 3 s longer and up to six rounds. In a large mesh under churn that is always so.

**Tests.** `TestOutboxSurveyNamesEveryDevice`, `TestSumIsIncompleteFromTheCutUntilTheReturn`.
