package model

import "slices"

// HasUsableWorker reports whether a present one of members may run jobs under the policy.
func (p *Policy) HasUsableWorker(members []*Member) bool {
	return slices.ContainsFunc(members, func(member *Member) bool {
		return member.Workers > 0 && !member.IsAbsent() && !p.IsFaultyWorker(member.Device)
	})
}

// WorkerOffer has the fields of a Member with which an attached device runs jobs. The zero value offers none.
type WorkerOffer struct{ Workers, Speed, Platform uint32 }
