package mutation

// The rules of the catalog.
var (
	CatalogComparesParents    = defineRule("N1-write-compares-parents")
	CatalogReadNeedsBarrier   = defineRule("N2-read-needs-barrier")
	CatalogWriteNeedsBarrier  = defineRule("N2-write-needs-barrier")
	CatalogPollSeesAcceptance = defineRule("N2-poll-sees-acceptance")
	CatalogPollSeesSuccessor  = defineRule("N2-poll-sees-successor")
	CatalogPollComparesViews  = defineRule("N2-poller-compares-views")
	CatalogAwaitsMerge        = defineRule("N2-read-awaits-merge")
	CatalogOutlastsHistory    = defineRule("N3-lost-history-is-merged")
	CatalogPrecedesAdmission  = defineRule("N3-merge-precedes-admission")
	CatalogKeepsUnordered     = defineRule("N3-merge-keeps-unordered")
	CatalogDetachesVersions   = defineRule("N3-branch-detaches-versions")
)
