package api

import (
	"fmt"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/knownbug"
)

func TestNextInviteGenerationSkipsLostGenerationsAfterARecovery(t *testing.T) {
	origin := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	for name, test := range map[string]struct {
		policy   model.Policy
		now      time.Time
		expected uint32
	}{
		"no recovery":             {model.Policy{}, origin.Add(time.Hour), 2},
		"recovery":                {model.Policy{TrustedBefore: 5}, origin.Add(time.Hour), 3600},
		"clock behind the policy": {model.Policy{TrustedBefore: 5, InviteGeneration: 7200}, origin.Add(time.Hour), 8200},
		"20 s after the last one": {model.Policy{TrustedBefore: 5, InviteGeneration: 3580}, origin.Add(time.Hour), 3600},
		"third in one second":     {model.Policy{TrustedBefore: 5, InviteGeneration: 3601}, origin.Add(time.Hour), 3602},
		"clock at 1970":           {model.Policy{TrustedBefore: 5}, time.Unix(0, 0), 1001},
		"clock at 2200":           {model.Policy{TrustedBefore: 5}, origin.AddDate(174, 0, 0), 1<<31 - 1},
	} {
		if actual := getNextInviteGeneration(&test.policy, test.now); actual != test.expected {
			t.Errorf("%s: the generation is %d; expected %d", name, actual, test.expected)
		}
	}
}

// Restored disk images look like a power cut, so their policy records no recovery.
func TestKnownBugRestoredImagesReuseAnInviteGeneration(t *testing.T) {
	const lostGeneration = 3
	var violation error
	if generation := getNextInviteGeneration(&model.Policy{}, time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)); generation <= lostGeneration {
		violation = fmt.Errorf("the generation is %d; expected one above %d", generation, lostGeneration)
	}
	knownbug.Expect(t, violation)
}
