# One command counted a sheet on two days

Found by an independent test of the API and the clients.

**Symptom.** `ceres run tally` waited for a worker across midnight, and both days' sums had the sheet.

**Cause.** Each attempt let the node choose the day.

**Fix.** The commands and the Python client read the day once and pass it as `submitted_on`, which the node treats like the day of a queued sheet. Passing it as `day` was rejected on paper: that would confirm a wrong clock without a person.

**Test.** `TestScenarios`: "an attempt after midnight keeps the day of the first".
