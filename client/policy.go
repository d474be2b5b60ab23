package client

import (
	"context"
	"encoding/json"
	"net/http"

	"cepheid.example/ceres/internal/node/identity"
)

// AdministratorKeyFileName is the file in which `ceres init` leaves the administrator key.
const AdministratorKeyFileName = identity.AdministratorFileName

// Policy is the admission policy in the node's installed view.
type Policy struct {
	MeshID           string `json:"mesh_id"`
	InviteGeneration uint32 `json:"invite_generation"`
	// Generation is that of the administrator's latest command, and NextInviteGeneration the one to use for the next.
	Generation           uint32 `json:"generation,omitempty"`
	NextInviteGeneration uint32 `json:"next_invite_generation,omitempty"`
	// RevokedKeys holds the last 16 digits of each revoked device ID.
	RevokedKeys      []string `json:"revoked_keys"`
	AbandonedDevices []string `json:"abandoned_devices"`
	FeatureLevel     uint32   `json:"feature_level"`
	// RenewalKeys are the public keys of members, in hexadecimal, for [PolicyCommand.Certificates]. The node's own comes first.
	RenewalKeys []string `json:"renewal_keys,omitempty"`
	// Challenge is valid for one [PolicyCommand] to this node.
	Challenge string `json:"challenge"`
}

// PolicyCommand is a change that needs the administrator's signature.
type PolicyCommand struct {
	Challenge string `json:"challenge"`
	// InviteGeneration, if set, must be above the policy's. It ends the older invites.
	InviteGeneration uint32 `json:"invite_generation,omitempty"`
	// EndsRenewals, with InviteGeneration, also ends the certificates that members have renewed for attached devices.
	EndsRenewals bool     `json:"ends_renewals,omitempty"`
	Revoke       []string `json:"revoke,omitempty"` // device IDs
	// FeatureLevel, if set, becomes the active one. It must not be below the policy's.
	FeatureLevel uint32 `json:"feature_level,omitempty"`
	// RevokeKeys repeats earlier revocations, in the form of [Policy.RevokedKeys].
	RevokeKeys []string `json:"revoke_keys,omitempty"`
	// Generation orders the command among all of the key's, across forks. The default is the policy's NextInviteGeneration.
	Generation uint32 `json:"generation,omitempty"`
	// Certificates maps members' keys to their certificates of Generation, which prove that order to the other side of a fork.
	Certificates map[string][]byte `json:"certificates,omitempty"`
}

// SignedCommand holds the JSON encoding of a [PolicyCommand], and the signature of those bytes.
type SignedCommand struct {
	Command   []byte `json:"command"`
	Signature []byte `json:"signature"`
}

// Invite is the secret that admits devices.
type Invite struct {
	Text       string `json:"invite"`
	Generation uint32 `json:"generation"`
}

// GetPolicy returns the admission policy. Without a majority it may be out of date.
func (c *Client) GetPolicy(ctx context.Context) (*Policy, error) {
	return requestJSON[Policy](ctx, c, http.MethodGet, "/v1/policy", nil)
}

func postJSON[Response, Request any](ctx context.Context, c *Client, path string, request Request) (*Response, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	return requestJSON[Response](ctx, c, http.MethodPost, path, body)
}
