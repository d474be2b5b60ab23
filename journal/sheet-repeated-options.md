# A repeated `--separate` answered a later question

Found by an independent test of sheets and sums.

**Symptom.** Sending a counted sheet again with `--separate` added a recount that had arrived in between: 980 kg for 480.

**Cause.** The option covered whatever sheets the site had when the request ran.

**Fix.** The options take effect once. A queued or interrupted `--separate` covers only sheets that were sent earlier or with that option, and never a version or copy of its own sheet. The first fix compared only times; the randomized test then found a repetition that answered a question which a later correction had raised. So the log also records that the option found nothing.

**Test.** `TestScenarios`: "a repeated --separate does not answer for a later sheet"; "a queued --separate does not answer for a later sheet"; "repeated options do not override an undo".

**Cost.** One more record for such a sheet without neighbours.
