package mutation

// The rules of feature levels.
var (
	LevelNeedsAllMembers  = defineRule("V8-level-needs-all-members")
	MergeKeepsHigherLevel = defineRule("V8-merge-keeps-higher-level")
)
