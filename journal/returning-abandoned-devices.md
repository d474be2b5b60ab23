# An abandoned device's intact jobs were refused

Found by a review of the checks that had been loosened. A device that returned after the severe step was refused for good, with the only copies of the jobs that the step had given up. Its status advised an empty data directory. The simulator's exemption `given-up` excused the loss.

## Cause

Only a device with a different history could move. An abandoned device that has decided no view has a prefix of the mesh's history.

## Fix

Once the recovered mesh has a majority, such a device moves as the loser of a fork does. It takes a new ID, and C7 commits its records again or lists them as superseded.

It still ignores a mesh of under a third of its own field size. Otherwise one mistaken `--force` would absorb a switched-off mesh device by device, and its outcomes would count. A severe step on the returning device turns that case into a fork, which merges. `TestAbandonedDeviceJoinsASmallRemnantAfterItsOwnSevereStep` shows both, the first as an expected failure.

## Cost

The manual reversal of a severe step is gone, with the instructions that had omitted a mild step. IDs that were used again after the step keep their new outcomes.

## Tests

`TestReturningAbandonedDeviceRestoresItsJobs` in `internal/verify/sim`, and `TestSevereRecoveryAfterLostMajority` in `test/`. `given-up` no longer covers a holder that has run again.
