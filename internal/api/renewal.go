package api

import (
	"encoding/hex"
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
)

// listRenewalKeys returns the keys that the administrator's next command should certify again: that of self, and then those of other present members.
func listRenewalKeys(members []*model.Member, self model.DeviceID) []string {
	keys := []string{}
	for _, member := range members {
		if key := hex.EncodeToString(member.Key[:]); member.Device == self {
			keys = slices.Insert(keys, 0, key)
		} else if !member.IsAbsent() && len(keys) < model.MaxRenewedCertificates-1 {
			keys = append(keys, key)
		}
	}
	return keys
}

// selectCertificates returns those of certificates, by key, that belong to answering members which amendment does not revoke.
// A silent member may be the lost device that the command shuts out.
func (s *Server) selectCertificates(
	certificates map[string][]byte, answering []*model.Member, amendment *membership.Amendment,
) (selected []model.RenewedCertificate, err error) {
	if len(certificates) > model.MaxRenewedCertificates {
		return nil, newError(client.CodeInvalidRequest, "the command has %d certificates; expected at most %d", len(certificates), model.MaxRenewedCertificates)
	}
	isSkipped := map[model.KeyFingerprint]bool{}
	for _, key := range amendment.RevokedKeys {
		isSkipped[key] = true
	}
	for _, device := range amendment.Revoked {
		isSkipped[device.GetKeyFingerprint()] = true
	}
	for _, member := range answering {
		key := member.Device.GetKeyFingerprint()
		encoding, isIssued := certificates[hex.EncodeToString(member.Key[:])]
		if !isIssued || isSkipped[key] {
			continue
		}
		certificate, err := s.config.Device.GetAuthority().ParseCertificate(member.Key, encoding)
		if err != nil || certificate.Generation != amendment.CommandGeneration {
			return nil, newError(client.CodeInvalidRequest, "the certificate for device %v is not one of generation %d", member.Device, amendment.CommandGeneration)
		}
		selected, isSkipped[key] = append(selected, model.RenewedCertificate{Key: key, Encoding: string(encoding)}), true
	}
	return selected, nil
}
