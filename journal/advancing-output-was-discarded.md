# An output was discarded while its transfer advanced

**Found by** two independent tests. Every job with 8 MB of output ran twice, with two devices at 5 Mbit/s, and with three at 2 Mbit/s.

**Causes.** A proposer withholds its own acceptance until another member has the blob, and the stall check did not count that position. A group of two then never had a majority that accepts or fetches. Separately, a saved job's transfer ended after 34 s, however close it was to its end.

**Fix.** The withheld position counts. The blob exchange reports the acknowledged share of an upload, and a transfer goes on if at its rate it reaches another member within 55 s of the save. An unsaved output gets the group's share of 256 kbit/s.

**Wrong guess.** Lifting the limit as soon as another member had the output kept the lease on a worker that gets no barrier. `TestSavedJobLeavesWorkerThatMakesNoProgress` caught it. The extension now ends 9 s after a majority has the output.

**Left.** A saved job whose output needs over 55 s still runs again. It cannot keep both P4 and P5, and a second run puts the output on a second device.

**Test.** `TestAdvancingOutputIsNotComputedAgain`.
