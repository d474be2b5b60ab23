package client

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/model"
)

// Administrator holds the administrator key, which is never sent to a node. It keeps a record of the key's commands in a
// file beside it, so that a restored mesh reuses no invite, and can get its lost revocations back.
type Administrator struct {
	key        *identity.Administrator
	recordPath string

	mutex sync.Mutex
	// record is the file's content, and what could not be written there.
	record        identity.CommandRecord
	recordFailure error
}

// LoadAdministrator reads an administrator key file.
func LoadAdministrator(path string) (*Administrator, error) {
	key, err := identity.LoadAdministrator(path)
	if err != nil {
		return nil, err
	}
	record := identity.CommandRecord{MeshID: key.GetAuthority().MeshID().String()}
	return &Administrator{key: key, recordPath: path + identity.CommandRecordSuffix, record: record}, nil
}

// GetRecordFailure returns the error, if any, of the latest access to the record. It stops no command, because a revocation is urgent.
func (a *Administrator) GetRecordFailure() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.recordFailure
}

// updateRecord returns the record with addition.
func (a *Administrator) updateRecord(addition identity.CommandRecord) identity.CommandRecord {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.record, a.recordFailure = identity.UpdateCommandRecord(a.recordPath, a.record.Merge(addition))
	return a.record
}

// recordPolicy also covers the commands of earlier releases and of copies of the key.
func (a *Administrator) recordPolicy(policy *Policy) identity.CommandRecord {
	return a.updateRecord(identity.CommandRecord{
		LatestGeneration: policy.Generation, InviteGeneration: policy.InviteGeneration, RevokedKeys: policy.RevokedKeys,
	})
}

func (a *Administrator) issueInvite(generation uint32) *Invite {
	return &Invite{Text: a.key.IssueInvite(generation).Encode(), Generation: generation}
}

// certifyMembers omits the members that an earlier command may have shut out, except the node, which the administrator has chosen.
func (a *Administrator) certifyMembers(policy *Policy, record identity.CommandRecord, command *PolicyCommand) map[string][]byte {
	invite, certificates := a.key.IssueInvite(command.Generation), map[string][]byte{}
	hasLatestInvite := max(policy.InviteGeneration, command.InviteGeneration) >= record.InviteGeneration
	for index, text := range policy.RenewalKeys {
		key, err := hex.DecodeString(text)
		if err != nil || len(key) != len(model.PublicKey{}) {
			continue
		}
		isRevoked := slices.Contains(record.RevokedKeys, getRevokedKey(model.DeriveDeviceID(model.PublicKey(key), 0).String()))
		if index == 0 || hasLatestInvite && !isRevoked {
			certificate := invite.CertifyKey(model.PublicKey(key))
			certificates[text] = certificate.Append(nil)
		}
	}
	return certificates
}

// getRevokedKey returns the form in which Policy.RevokedKeys lists device.
func getRevokedKey(device string) string { return strings.ToLower(device[len(device)/2:]) }

func (c *Client) getAdministeredPolicy(ctx context.Context, administrator *Administrator) (*Policy, identity.CommandRecord, error) {
	policy, err := c.GetPolicy(ctx)
	if err != nil {
		return nil, identity.CommandRecord{}, err
	}
	if mesh := administrator.key.GetAuthority().MeshID().String(); policy.MeshID != mesh {
		message := fmt.Sprintf("the administrator key is for mesh %s, but the node belongs to mesh %s", mesh, policy.MeshID)
		return nil, identity.CommandRecord{}, &Error{Code: CodeForbidden, Message: message}
	}
	return policy, administrator.recordPolicy(policy), nil
}

// GetInvite derives the latest invite. The node's policy accepts it, even if it has lost the replacement.
func (c *Client) GetInvite(ctx context.Context, administrator *Administrator) (*Invite, error) {
	_, record, err := c.getAdministeredPolicy(ctx, administrator)
	if err != nil {
		return nil, err
	}
	return administrator.issueInvite(record.InviteGeneration), nil
}

// IssueAttachedInvite returns the invite of the same generation that admits only attached devices, with a guest's rights.
func (a *Administrator) IssueAttachedInvite(invite *Invite) *Invite {
	return &Invite{Text: a.key.IssueGuestInvite(invite.Generation).Encode(), Generation: invite.Generation}
}

// ReplaceInvite ends all earlier invites and returns the new one. The present members stay admitted,
// and so do attached devices, with a guest's rights. Every other device needs a new invite.
func (c *Client) ReplaceInvite(ctx context.Context, administrator *Administrator) (*Invite, error) {
	return c.replaceInvite(ctx, administrator, false)
}

// ReplaceInviteAndRenewals is [Client.ReplaceInvite], after which every attached device needs a new invite too.
func (c *Client) ReplaceInviteAndRenewals(ctx context.Context, administrator *Administrator) (*Invite, error) {
	return c.replaceInvite(ctx, administrator, true)
}

func (c *Client) replaceInvite(ctx context.Context, administrator *Administrator, endsRenewals bool) (*Invite, error) {
	var invite *Invite
	_, err := c.sendCommand(ctx, administrator, func(generation uint32) PolicyCommand {
		invite = administrator.issueInvite(generation)
		return PolicyCommand{InviteGeneration: generation, EndsRenewals: endsRenewals}
	})
	if err != nil {
		return nil, err
	}
	return invite, nil
}

// RevokeDevices refuses the keys of devices permanently. They need not be members.
func (c *Client) RevokeDevices(ctx context.Context, administrator *Administrator, devices ...string) (*Policy, error) {
	return c.sendCommand(ctx, administrator, func(uint32) PolicyCommand { return PolicyCommand{Revoke: devices} })
}

// RaiseFeatureLevel makes the mesh use level, which every listed member must support. It cannot be undone:
// a device whose release lacks the level is refused until it is upgraded.
func (c *Client) RaiseFeatureLevel(ctx context.Context, administrator *Administrator, level uint32) (*Policy, error) {
	policy, _, err := c.getAdministeredPolicy(ctx, administrator)
	if err != nil || policy.FeatureLevel == level {
		return policy, err
	}
	return c.postCommand(ctx, administrator, PolicyCommand{Challenge: policy.Challenge, FeatureLevel: level})
}

// LostCommands is what the administrator key has signed and a node's policy lacks, after a restore or on one side of a fork.
type LostCommands struct {
	RevokedKeys []string
	// InviteGeneration is that of the latest replacement, or 0 if the policy has it.
	InviteGeneration uint32
}

// IsEmpty reports whether the policy lacks nothing.
func (l LostCommands) IsEmpty() bool { return len(l.RevokedKeys) == 0 && l.InviteGeneration == 0 }

// FindLostCommands compares the node's policy with the record beside the administrator key.
func (c *Client) FindLostCommands(ctx context.Context, administrator *Administrator) (lost LostCommands, err error) {
	policy, record, err := c.getAdministeredPolicy(ctx, administrator)
	if err != nil {
		return lost, err
	}
	lost.RevokedKeys = slices.DeleteFunc(slices.Clone(record.RevokedKeys), func(key string) bool { return slices.Contains(policy.RevokedKeys, key) })
	if record.InviteGeneration > policy.InviteGeneration {
		lost.InviteGeneration = record.InviteGeneration
	}
	return lost, nil
}

// RepeatLostCommands applies the result of [Client.FindLostCommands]. The latest invite stays the same,
// and every device that does not answer now and has joined with an earlier one needs it.
func (c *Client) RepeatLostCommands(ctx context.Context, administrator *Administrator, lost LostCommands) error {
	// The revocations go first, so that the replacement retains none of their devices, and its refusal cannot hold them up.
	for _, command := range []PolicyCommand{{RevokeKeys: lost.RevokedKeys}, {InviteGeneration: lost.InviteGeneration}} {
		if len(command.RevokeKeys) == 0 && command.InviteGeneration == 0 {
			continue
		}
		if _, err := c.sendCommand(ctx, administrator, func(uint32) PolicyCommand { return command }); err != nil {
			return err
		}
	}
	return nil
}

// sendCommand signs the result of makeCommand, which gets a generation that no command has had.
func (c *Client) sendCommand(ctx context.Context, administrator *Administrator, makeCommand func(generation uint32) PolicyCommand) (*Policy, error) {
	policy, record, err := c.getAdministeredPolicy(ctx, administrator)
	if err != nil {
		return nil, err
	}
	generation := max(policy.NextInviteGeneration, record.LatestGeneration+1)
	administrator.updateRecord(identity.CommandRecord{LatestGeneration: generation})
	command := makeCommand(generation)
	command.Challenge, command.Generation = policy.Challenge, generation
	command.Certificates = administrator.certifyMembers(policy, record, &command)
	policy, err = c.postCommand(ctx, administrator, command)
	if err == nil {
		administrator.recordPolicy(policy)
	} else if response, isAnswered := errors.AsType[*Error](err); !isAnswered || response.Code == CodeTimeout {
		// The command may still take effect.
		addition := identity.CommandRecord{InviteGeneration: command.InviteGeneration}
		for _, device := range command.Revoke {
			if id, err := hex.DecodeString(device); err == nil && len(id) == len(model.DeviceID{}) {
				addition.RevokedKeys = append(addition.RevokedKeys, getRevokedKey(device))
			}
		}
		administrator.updateRecord(addition)
	}
	return policy, err
}

func (c *Client) postCommand(ctx context.Context, administrator *Administrator, command PolicyCommand) (*Policy, error) {
	encoded, err := json.Marshal(command)
	if err != nil {
		return nil, err
	}
	return postJSON[Policy](ctx, c, "/v1/policy/commands", SignedCommand{Command: encoded, Signature: administrator.key.SignCommand(encoded)})
}
