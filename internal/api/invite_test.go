package api

import (
	"encoding/hex"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
)

// Restored disk images look like a power cut, so the generation must not depend on a recorded recovery.
func TestNextInviteGenerationSkipsLostGenerations(t *testing.T) {
	origin := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	for name, test := range map[string]struct {
		policy   model.Policy
		now      time.Time
		expected uint32
	}{
		"no recovery":               {model.Policy{}, origin.Add(time.Hour), 3600},
		"recovery":                  {model.Policy{TrustedBefore: 5}, origin.Add(time.Hour), 3600},
		"clock behind the policy":   {model.Policy{InviteGeneration: 7200}, origin.Add(time.Hour), 8200},
		"clock behind a revocation": {model.Policy{CommandGeneration: 7200}, origin.Add(time.Hour), 8200},
		"20 s after the last one":   {model.Policy{InviteGeneration: 3580}, origin.Add(time.Hour), 3600},
		"third in one second":       {model.Policy{InviteGeneration: 3601}, origin.Add(time.Hour), 3602},
		"clock at 1970":             {model.Policy{}, time.Unix(0, 0), 1001},
		"clock at 2200":             {model.Policy{}, origin.AddDate(174, 0, 0), 1<<31 - 1},
	} {
		if actual := getNextInviteGeneration(&test.policy, test.now); actual != test.expected {
			t.Errorf("%s: the generation is %d; expected %d", name, actual, test.expected)
		}
	}
}

func TestOnlyAnsweringMembersThatStayGetCertificates(t *testing.T) {
	const generation = 70
	var members []*model.Member
	certificates := map[string][]byte{}
	for index := range byte(3) {
		key := model.PublicKey{index + 1}
		members = append(members, &model.Member{Peer: model.Peer{Device: model.DeriveDeviceID(key, 1), Key: key}})
		certificate := testAdministrator.IssueInvite(generation).CertifyKey(key)
		certificates[hex.EncodeToString(key[:])] = certificate.Append(nil)
	}
	server, amendment := newFixture(t).server, &membership.Amendment{CommandGeneration: generation, Revoked: []model.DeviceID{members[1].Device}}
	selected, err := server.selectCertificates(certificates, members[:2], amendment)
	if err != nil || len(selected) != 1 || selected[0].Key != members[0].Device.GetKeyFingerprint() {
		t.Errorf("%d certificates are selected, with error %v; expected that of the first member", len(selected), err)
	}
	amendment.CommandGeneration++
	if _, err := server.selectCertificates(certificates, members[:1], amendment); err == nil {
		t.Error("a certificate of another generation is accepted")
	}
}
