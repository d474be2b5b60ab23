package mutation

// The rules that keep the merge of two histories from losing a job or committing one anew.
var (
	FormerIDNeedsLastProcess = defineRule("V7-former-id-needs-last-process")
	NewJobsAwaitLoser        = defineRule("V7-new-jobs-await-loser")
	NewJobsAwaitUnmerged     = defineRule("V7-new-jobs-await-unmerged")
)
