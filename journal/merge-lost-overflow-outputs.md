# A merge lost jobs whose outputs were overflow copies

**Found by** an independent test of [overflow copies](outputs-on-former-holders.md).

**Symptom.** The losing side of a fork had five small and two large disks. After the merge, 12 to 16 of its 60 confirmed jobs read `not_found` and accepted another input, although their outputs were on running devices.

**Cause.** C9 separates a record from its output. The devices with the disputed record gave up an outcome whose file they lacked, and the holders of the output had no record to commit again. A recovery disputes records in the same way.

**Fix.** A device audits the output that a disputed record lacks. Once it has found a copy it proposes the record, and the members fetch the output from the holders outside their group, so the small disk needs no space for it. The payload counts as lost only after an audit has found nothing, and 20 s after the device's admission; until then the mesh waits for the record. An outcome that has been superseded is saved only after its output has been fetched.

The test also showed that a full member without the output kept its uncommitted record for good, and with it the dispute and a refusal to leave. It now stores the committed one.

**Tests.** `overflow_merge_test.go`. On 17 real nodes, all 60 jobs are now readable.

**Cost.** If an output is really lost, a merge pauses new jobs for 20 s. A full device keeps a superseded record disputed until it has space for the output.

**Later fixes.** [A merge that filled small disks hid jobs](merge-fills-small-disks.md), [a superseded output was not saved if its holders started late](superseded-output-of-late-holder.md), and [its overflow copies were never deleted](superseded-overflow-copies-remain.md).
