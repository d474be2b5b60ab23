# `ceres doctor >/dev/full` exited with 0

**Found by** a review of the operator's commands.

**Cause.** `doctor` dropped the write errors of its text report, and `status` those of its problems.

**Fix.** Both return them. Eight other commands that print were tried on `/dev/full`, and exit with 1.

**Test.** `TestReportsFailIfStdoutIsFull`.
