# A full device refused the resubmission of a committed job

Found by an independent test under faults. On three real nodes, one at its `--disk-budget` answered 422 `program_missing` for committed jobs, and the upload then got `disk_full`. P3 promises the outcome.

## Cause

A submission stored its program, input and shared inputs before it looked at the ID. Disk pressure deletes the programs of committed jobs.

## Fix

With under 8 MiB above the reserve, a client's submission that may need a blob first reads its ID. If that is committed, the node only hashes the input, and answers with the outcome or a mismatch. The node's own submissions are unchanged, because they may be meant to store a blob again.

## Cost

On such a device, a new job with a blob costs one more read, of at most 3 s. If that read fails, the answer is as before.

## Still open

Resolving a program's name stores the module, also in the clients' separate request, and `ceres submit tally` needs space before it looks at the sheet. Both get `disk_full`, whose remedy names another device. `ceres run` passes a built-in program's digest, and works.

## Test

`TestFullDeviceAnswersTheResubmissionOfACommittedJob` in `test/` fails without the fix. `TestKnownBugFullDeviceRefusesAResubmissionByProgramName` is expected to fail.
