# `ceres leave` abandoned the outbox

**Found by** an independent test of the clients.

**Symptom.** A device that had just reconnected left with up to 36 of 41 entries unsent. The day's sum was then complete at 100 of 1,000 kg.

**Cause.** `leave` did not look at the outbox, which drains only on a member.

**Fix.** `leave` waits while entries are queued, and refuses while any is rejected, since those need a person. One lock covers that check and the view change, and each addition takes it too. A device that has left queues nothing.

**Test.** `TestLeaveWaitsForTheOutboxAndThenClosesIt`.

**Cost.** An addition to the outbox waits while the view changes.
