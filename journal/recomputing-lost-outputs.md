# Recomputing a lost output

**Problem.** With every copy of a sheet's 53 KB output deleted, resubmitting the sheet failed with exit code 6, and the day's sum stayed incomplete for good. Such losses need no deletion: [growth](outputs-copied-in-any-order.md) or churn beyond the links' capacity causes them. Jobs are deterministic, and the sender still had the input.

| Option | Verdict |
| --- | --- |
| Keep every input with its record | Doubles the storage or worse (a photo is 1,000 times its score), and the same faults lose the input |
| Withdraw the commit, and run the job under a new ballot | A second outcome for one ID, if the bytes differ: breaks P2 |
| Run the job without a lease, and keep the bytes if the digest matches | **Kept.** No record changes, and a blob is named by its digest, so a wrong run has no effect. |

**Noticing the loss.** A resubmission could simply fetch the output. Then repeating a batch of 1,000 jobs with outputs of 1 MB would download a gigabyte. It asks one member instead, itself if possible, which reads the file; only after "no" or silence does it ask the rest. A submission that sees its job commit skips the question, so new jobs pay nothing.

Former holders are not asked. If only they have the output, the job runs once needlessly, and the group gets the output sooner than repair would bring it.

**Replicating it.** A member's own retries back off to 10 minutes and know nothing of the new source, so the submitter offers the output, and answers its client once a majority has it. A client that then reads through another device finds it.

**Architectures.** The bits of a NaN differ between them, so the first run goes to the platform of the outcome's worker, and later ones to platforms not yet tried, four at most. An output that a faulty worker computed, or whose architecture has left the mesh, stays lost. The resubmission still returns the outcome (P3).
