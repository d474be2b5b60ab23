package sim

import (
	"testing"

	"cepheid.example/ceres/internal/verify/longtest"
)

func TestMain(m *testing.M) {
	// These simulate large or busy meshes, and take two thirds of the package's CPU time.
	longtest.SkipOnFewCores(
		"TestBurstOfANewProgramCommitsWithoutRefusals",
		"TestCatchUpsAfterASiteDeathArePacedAndFinish",
		"TestClientsThatRetryAndReadKeepTheGoodput",
		"TestDeathOfLeaderOrPollerDelaysNoSecondWithSites",
		"TestDeepQueuesKeepTheGoodputOnMostSeeds",
		"TestDistanceAndRandomLossAreNoCongestion",
		"TestFloodThroughOneDeviceLeavesRoomForOthers",
		"TestGradualOverloadIsLimited",
		"TestIdleLinksRefuseNothing",
		"TestJobsUnderChurnTakeTwoRoundTrips",
		"TestMildRecoveryDoesNotTrustALaterRestore",
		"TestOnlyABusyMeshSendsEachAcceptOnce",
		"TestKnownBugOverloadBehindDeepQueuesEndsSlowly",
		"TestOverloadBesideASatelliteEndsCleanly",
		"TestOverloadedBackhaulsKeepTheirGoodputAndRecover",
		"TestRefusalNamesTheExceededLimit",
		"TestSaturatedProcessorsKeepTheGoodputOnEverySeed",
		"TestSaturatedProcessorsRecover",
		"TestSitesJoinThroughOneContact",
		"TestSlowProcessorServesItsOwnClients",
	)
	m.Run()
}
