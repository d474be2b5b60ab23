# An assigned file counted twice when it was sent again

Found by an independent test of upgrades.

**Symptom.** A file that `assign` had put in a day was sent for that day with `--separate`: 200 kg for 100.

**Cause.** Content was unique only within the day of its ID, and `--separate` confirmed the copy against its original.

**Fix.** A sender that finds its content among the day's sheets stores an alias. If it misses that, the two are in conflict, which `--separate` does not answer. Finding duplicates in the resolver was rejected on paper: it would change stored days in which a person has withdrawn one of the two.

**Test.** `TestScenarios`: "a file that was assigned to a day is the same sheet there".
