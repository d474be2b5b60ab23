# Yesterday's stock count stood in for today's

Found by the project's own review.

**Symptom.** A file that was sent again after midnight completed the new day's sum, with only a label.

**Cause.** Only a repeated delivery was asked about.

**Fix.** Any file that another day has is asked about. Stock counts that the previous release stored keep their state.

**Test.** `TestScenarios`: "yesterday's file".

**Cost.** A site whose file is unchanged answers once a day, or sends it with `--again`.
