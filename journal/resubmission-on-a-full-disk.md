# A full device refused the resubmission of a committed job

Found by an independent test under faults. On three real nodes, one at its `--disk-budget` answered 422 `program_missing` for committed jobs, and the upload then got `disk_full`. P3 promises the outcome.

## Cause

A submission stored its program, input and shared inputs before it looked at the ID. Disk pressure deletes the programs of committed jobs.

## Fix

With under 8 MiB above the reserve, a client's submission that may need a blob first reads its ID. If that is committed, the node only hashes the input, and answers with the outcome or a mismatch. Those of shared files and of queued jobs are unchanged, because they may be meant to store a blob again.

## Cost

On such a device, a new job with a blob costs one more read, of at most 3 s. If that read fails, the answer is as before.

## Names and sheets

Resolving a program's name stored its module, and sending a sheet stored the program of its records. Both still got `disk_full`. A submission now continues with the digest, and gets that error only if its ID is not committed. The Go and Python clients send a built-in name if the node cannot store its module. A sheet's jobs are looked up like a client's.

On three real nodes, a full one then answered jobs by built-in and published name, and said "already counted" for its own sheet, another device's and a renamed one. New jobs and sheets got `disk_full`. A request that adds a record, such as a new answer, needs space too.

## Tests

`TestFullDeviceAnswersTheResubmissionOfACommittedJob`, `TestFullDeviceAnswersAResubmissionByProgramName` and `TestFullDeviceAnswersTheResubmissionOfASheet` in `test/` fail without the fixes.
