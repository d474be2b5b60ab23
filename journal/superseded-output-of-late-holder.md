# A superseded output was not saved if its holders started late

**Found by** an independent test of [merges with overflow copies](merge-lost-overflow-outputs.md).

**Symptom.** Both sides of a fork had used 30 IDs. The losing side's two large disks were off at the meeting, and started 45 s later. 9 or 10 of the 30 replaced outputs were in no `superseded/` 80 s after that (2 of 2 runs), although several devices had each blob file.

**Cause.** `checkDisputes` saves a superseded record without its output once the search for it has failed. The holders that returned had overflow copies but no record, so they saved nothing.

**Fix.** The holder saves its copy itself. A member's reply to an audit names the job if it has committed another output. Once a majority of the group has said so, the holder links the file into its own `superseded/`, beside a JSON file with the job's ID and the output's digest. That needs no space, and no device with the record has to be running. Without hard links the file is copied once the disk has space.

**Test.** `TestSupersededOutputOfALateHolderIsSaved` and `TestSupersededOverflowCopyOutlastsItsBlob`. On 14 real nodes, all 30 outputs were saved 20 s after the holders had started.

**Cost.** A holder cannot know whether another device has saved the output, so more devices report `superseded`. The rest of the outcome can be on another device than its output. Members of 0.2.0 answer no audit, so nothing is saved while they are half of the group.
