# One outbox file kept the node from starting

**Found** by an independent test of storage, which zeroed the inode of a job file.

**Cause.** `Open` returned the error of `os.Open`.

**Fix.** The file is listed like one with a damaged header. A leftover file that cannot be deleted is only logged.

**Test.** `TestUnopenableFileIsRejectedEntry`.
