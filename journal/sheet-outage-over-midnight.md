# An outage over midnight put queued sheets in doubt

**Found by** an independent test of the fix for [a clock that was behind](sheet-late-clock-unread-day.md). Two nodes with right clocks queued sheets while their link was down, and it returned the next day. One node's sheets needed `ceres assign`.

**Cause.** No view changes without a majority. The first outbox began the next day in the epoch of the queueing, and an equal epoch counted as earlier.

**Fix.** The device that begins a day first asks the members about their outboxes, and records those that have unsent sheets or do not answer. For them an equal epoch is no evidence. Comparing times was not chosen, because the clocks are what is in doubt.

**Test.** `TestOutageOverMidnightKeepsTheDayOfQueuedSheets`.

**Cost.** One survey for the first sheet of a day, which takes up to 3 s if a member is silent.
