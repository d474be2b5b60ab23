# A survey reported dead members as running

Found by a reading of the code. If a view was decided during a survey, every present member counted as running without a reply. `ceres recover` could then refuse to abandon a dead device, and `ceres resize` kept it.

A new view ends all rounds, and the survey took that as proof that the leader had evicted the silent members. It now starts a round in each view, and carries the replies over.

`TestSurveyReportsADeadMemberAlthoughTheViewChanges` in `internal/verify/sim` shows it.
