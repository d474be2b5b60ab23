# The question about an early clock expired at midnight

Found by an independent test of sheets and sums.

**Symptom.** A sheet from a clock that was a day ahead made the sum incomplete that evening. The next morning the same sum was complete without it.

**Cause.** The only evidence was the summing node's date.

**Fix.** A sum that asks the question stores it, for the sheets that it saw and for the device that sent the first. Storing it for the whole day was rejected on paper: one sum on a clock that is behind would put every later sheet in doubt.

**Test.** `TestScenarios`: "the question about a clock that is a day ahead outlasts midnight".

**Cost.** After a sum on a node that is a day behind, the sheets so far need one `ceres assign DAY --prefix tally/DAY/`.

## When nobody sums before midnight

Nothing was stored then. A node that has sent a sheet for its own date now reads the day log every 30 s until that day ends, and runs the sum itself once the next day has begun too early. Letting every node do so was rejected on paper: one idle device with a late clock would raise the question every day.

**Test.** `TestSenderOfTheDayStoresTheQuestionAboutAnEarlyClock`. With three real nodes, the next morning's sum of 80fbd92 was complete without the delivery, and now asks.

**Cost.** Six reads every 30 s for each sender. A sender whose clock is over 15 minutes behind raises the question about the sheets from just after midnight.

**Open.** If no such node runs for a minute afterwards, the records equal those of an ordinary next day (`TestUnobservedEarlyClockIsAskedAbout`). With no other node running, no design can ask.

**Failed attempt.** Idle nodes watched the day log too. In the in-memory mesh, one with a correct clock then stored the question. But one whose clock was 12 hours behind put the sheets of an ordinary next day in doubt, and left both days incomplete. Telling the two apart needs a vote among the members' clocks, which the protocol does not have.

No smaller rule helps. The test's records are those of a mesh whose next day has begun on time, so any rule that reads only records asks on every such day.
