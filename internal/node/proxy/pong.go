package proxy

import (
	"crypto/sha256"
	"encoding/binary"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

// MakePong returns the answer of the member with status to a ping, without the fields that depend on certificates. view may be nil.
func MakePong(status *model.Status, view *placement.View, self model.DeviceID, hasDiskSpace bool, from *model.Peer, ping *wire.ProxyPing) *wire.ProxyPong {
	if view == nil {
		return &wire.ProxyPong{}
	}
	pong := &wire.ProxyPong{
		IsMember: !status.HasLeft, HasQuorum: status.HasQuorum, HasMajority: status.IsMember && status.HasMajority, HasDiskSpace: hasDiskSpace,
		Epoch: status.Epoch, MemberCount: uint32(status.MemberCount), AbsentCount: uint32(status.AbsentCount), FieldSize: uint32(status.FieldSize),
		HasWorkers: view.Policy.HasUsableWorker(view.Members),
	}
	policy := view.Policy
	policy.RetainedKeys, policy.RetainedDevices, policy.Certificates = nil, nil, nil
	digest := sha256.Sum256(wire.AttachedPolicyFormat.Append(nil, &policy))
	if pong.PolicyDigest = binary.BigEndian.Uint64(digest[:]); pong.PolicyDigest != ping.PolicyDigest && pong.HasMajority {
		policy.RenewalSecret, pong.Policy = "", &policy
	}
	device := &model.Member{Peer: *from, Site: ping.Site}
	if member := view.FindPresentMember(self); member != nil {
		// Camps behind NATs may share a subnet, so only the members' site tells which of them is the device's.
		if pong.IsNear = IsNear(member, device); pong.IsNear {
			device.Site = member.Site
		}
	}
	if ping.RequestsReferrals {
		referrals, nearCount := SelectReferrals(view.Members, device)
		pong.Referrals, pong.NearCount = referrals, uint32(nearCount)
	}
	return pong
}
