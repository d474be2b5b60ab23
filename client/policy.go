package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"cepheid.example/ceres/internal/node/identity"
)

// AdministratorKeyFileName is the file in which `ceres init` leaves the administrator key.
const AdministratorKeyFileName = identity.AdministratorFileName

// Policy is the admission policy in the node's installed view.
type Policy struct {
	MeshID           string `json:"mesh_id"`
	InviteGeneration uint32 `json:"invite_generation"`
	// NextInviteGeneration is the one to use for a replacement.
	NextInviteGeneration uint32 `json:"next_invite_generation,omitempty"`
	// RevokedKeys holds the last 16 digits of each revoked device ID.
	RevokedKeys      []string `json:"revoked_keys"`
	AbandonedDevices []string `json:"abandoned_devices"`
	FeatureLevel     uint32   `json:"feature_level"`
	// Challenge is valid for one [PolicyCommand] to this node.
	Challenge string `json:"challenge"`
}

// PolicyCommand is a change that needs the administrator's signature.
type PolicyCommand struct {
	Challenge string `json:"challenge"`
	// InviteGeneration, if set, must be above the policy's, and at most its NextInviteGeneration. It ends the older invites.
	InviteGeneration uint32   `json:"invite_generation,omitempty"`
	Revoke           []string `json:"revoke,omitempty"` // device IDs
	// FeatureLevel, if set, becomes the active one. It must not be below the policy's.
	FeatureLevel uint32 `json:"feature_level,omitempty"`
}

// SignedCommand holds the JSON encoding of a [PolicyCommand], and the signature of those bytes.
type SignedCommand struct {
	Command   []byte `json:"command"`
	Signature []byte `json:"signature"`
}

// Administrator holds the administrator key. The key is never sent to a node.
type Administrator struct{ key *identity.Administrator }

// LoadAdministrator reads an administrator key file.
func LoadAdministrator(path string) (*Administrator, error) {
	key, err := identity.LoadAdministrator(path)
	if err != nil {
		return nil, err
	}
	return &Administrator{key}, nil
}

// Invite is the secret that admits devices.
type Invite struct {
	Text       string `json:"invite"`
	Generation uint32 `json:"generation"`
}

func (a *Administrator) issueInvite(generation uint32) *Invite {
	return &Invite{Text: a.key.IssueInvite(generation).Encode(), Generation: generation}
}

// GetPolicy returns the admission policy. Without a majority it may be out of date.
func (c *Client) GetPolicy(ctx context.Context) (*Policy, error) {
	return requestJSON[Policy](ctx, c, http.MethodGet, "/v1/policy", nil)
}

func (c *Client) getAdministeredPolicy(ctx context.Context, administrator *Administrator) (*Policy, error) {
	policy, err := c.GetPolicy(ctx)
	if mesh := administrator.key.GetAuthority().MeshID().String(); err == nil && policy.MeshID != mesh {
		return nil, &Error{Code: CodeForbidden, Message: fmt.Sprintf("the administrator key is for mesh %s, but the node belongs to mesh %s", mesh, policy.MeshID)}
	}
	return policy, err
}

// GetInvite derives the invite that the node's policy accepts.
func (c *Client) GetInvite(ctx context.Context, administrator *Administrator) (*Invite, error) {
	policy, err := c.getAdministeredPolicy(ctx, administrator)
	if err != nil {
		return nil, err
	}
	return administrator.issueInvite(policy.InviteGeneration), nil
}

// ReplaceInvite ends all earlier invites and returns the new one. The present
// members stay admitted; every other device needs the new invite.
func (c *Client) ReplaceInvite(ctx context.Context, administrator *Administrator) (*Invite, error) {
	policy, err := c.getAdministeredPolicy(ctx, administrator)
	if err != nil {
		return nil, err
	}
	command := PolicyCommand{Challenge: policy.Challenge, InviteGeneration: max(policy.InviteGeneration+1, policy.NextInviteGeneration)}
	if _, err := c.sendCommand(ctx, administrator, command); err != nil {
		return nil, err
	}
	return administrator.issueInvite(command.InviteGeneration), nil
}

// RevokeDevices refuses the keys of devices permanently. They need not be members.
func (c *Client) RevokeDevices(ctx context.Context, administrator *Administrator, devices ...string) (*Policy, error) {
	policy, err := c.getAdministeredPolicy(ctx, administrator)
	if err != nil {
		return nil, err
	}
	return c.sendCommand(ctx, administrator, PolicyCommand{Challenge: policy.Challenge, Revoke: devices})
}

// RaiseFeatureLevel makes the mesh use level, which every listed member must support. It cannot be undone:
// a device whose release lacks the level is refused until it is upgraded.
func (c *Client) RaiseFeatureLevel(ctx context.Context, administrator *Administrator, level uint32) (*Policy, error) {
	policy, err := c.getAdministeredPolicy(ctx, administrator)
	if err != nil || policy.FeatureLevel == level {
		return policy, err
	}
	return c.sendCommand(ctx, administrator, PolicyCommand{Challenge: policy.Challenge, FeatureLevel: level})
}

func (c *Client) sendCommand(ctx context.Context, administrator *Administrator, command PolicyCommand) (*Policy, error) {
	encoded, err := json.Marshal(command)
	if err != nil {
		return nil, err
	}
	return postJSON[Policy](ctx, c, "/v1/policy/commands", SignedCommand{Command: encoded, Signature: administrator.key.SignCommand(encoded)})
}

func postJSON[Response, Request any](ctx context.Context, c *Client, path string, request Request) (*Response, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	return requestJSON[Response](ctx, c, http.MethodPost, path, body)
}
