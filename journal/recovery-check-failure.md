# A recovery that had worked was reported as failed

Found by the audit. `ceres recover --force` applied its step, and its check of the shards then timed out. The command returned that error alone, so an operator would repeat the step.

The check now retries temporary errors until its deadline. If it still fails, the error says that the step was applied. Why that one check was slow was not traced.

`TestRecoveryOutlastsFailedChecks` in `internal/cli` shows it.
