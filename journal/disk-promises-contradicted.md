# Two statements about disk space contradicted others

**Found by** a review of the promises.

- The comments on `DiskBudget` said that it bounds the data directory, while the flag and the manual excluded the outbox and `damaged-*`. The comments were corrected, and the outbox [now counts](disk-budget-omitted-files.md). Counting `damaged-*`, which is never deleted, would leave a device no space to rejoin after damage.
- The manual said that reads always work, and also that a node stops if another program uses up the reserve. It now says that they work while the node runs. A node that cannot store a view could not tell whether its records are current.

Neither changes behaviour, so neither has a test.
