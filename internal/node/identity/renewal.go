package identity

import (
	"crypto/hmac"
	"crypto/sha256"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	renewalDomain = "ceres renewal v1\x00"
	// RenewalTokenSize is in bytes.
	RenewalTokenSize = 16
)

// NewRenewalSecret returns a random model.Policy.RenewalSecret.
func NewRenewalSecret() string { return string(generateRandomBytes(sha256.Size)) }

// IssueRenewalToken returns what keeps the certificate of key valid, as a guest's, after its invite has been replaced.
// It is no secret, because a handshake proves the key. It is empty if policy has no RenewalSecret.
func IssueRenewalToken(policy *model.Policy, key model.PublicKey) string {
	if policy.RenewalSecret == "" {
		return ""
	}
	mac := hmac.New(sha256.New, []byte(policy.RenewalSecret))
	mac.Write(append([]byte(renewalDomain), key[:]...))
	return string(mac.Sum(nil)[:RenewalTokenSize])
}

// IsRenewed reports whether token is the result of IssueRenewalToken, and not empty.
func IsRenewed(policy *model.Policy, key model.PublicKey, token string) bool {
	return token != "" && hmac.Equal([]byte(token), []byte(IssueRenewalToken(policy, key)))
}
