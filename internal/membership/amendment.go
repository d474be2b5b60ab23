package membership

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"cepheid.example/ceres/internal/machine"
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/placement"
)

// amendmentTimeout is how long this device tries to get an amendment decided.
const amendmentTimeout = 20 * time.Second

// Amendment is an operator's change to the admission policy.
type Amendment struct {
	// InviteGeneration, if above the policy's, ends the older invites. Current members stay admitted.
	InviteGeneration uint32
	// Revoked keys are removed from the view and refused permanently.
	Revoked []model.PublicKey
	// TrustsRestarted is the mild recovery step: restarted disks count as current,
	// so a plain majority suffices for this view change and for C3 on past epochs.
	TrustsRestarted bool
	// Abandoned is the severe recovery step: these devices count as gone for good,
	// and with them every write that only they hold. It implies TrustsRestarted.
	Abandoned []model.DeviceID
}

// IsRecovery reports whether the amendment weakens the quorum rules.
func (a *Amendment) IsRecovery() bool { return a.TrustsRestarted || len(a.Abandoned) > 0 }

type pendingAmendment struct {
	Amendment
	startEpoch model.Epoch
	done       func(error)
	timer      machine.Timer
}

// Amend makes this device propose views until one contains the amendment, and then calls done.
func (m *Membership) Amend(amendment Amendment, done func(error)) {
	l, self := &m.leader, m.env.Self
	switch {
	case m.env.SelfIndex < 0:
		done(errors.New("this device is not listed in its view; use a device that is"))
		return
	case l.amendment != nil:
		done(errors.New("another policy change is in progress on this device"))
		return
	case slices.Contains(amendment.Revoked, self.Key) || slices.Contains(amendment.Abandoned, self.Device):
		done(errors.New("a device cannot exclude itself; use another device"))
		return
	}
	l.amendment = &pendingAmendment{Amendment: amendment, startEpoch: m.env.View.Epoch, done: done}
	m.env.StartTimer(&l.amendment.timer, amendmentTimeout, func() {
		l.finishAmendment(errors.New("no quorum confirmed the policy change in time; it may still take effect"))
	})
	if l.isLeading {
		l.startHeartbeat()
	} else {
		l.startLeading()
	}
}

func (l *leader) finishAmendment(err error) {
	amendment := l.amendment
	l.amendment = nil
	amendment.timer.Stop()
	l.env.Emit(func() { amendment.done(err) })
}

// checkAmendment completes the pending amendment if the installed view contains it.
func (l *leader) checkAmendment() {
	a := l.amendment
	if a == nil {
		return
	}
	current, amended := &l.env.View.Policy, a.makePolicy(l.env.View)
	if amended.InviteGeneration == current.InviteGeneration && len(amended.RevokedKeys) == len(current.RevokedKeys) &&
		len(amended.AbandonedDevices) == len(current.AbandonedDevices) && (!a.IsRecovery() || current.TrustedBefore > a.startEpoch) {
		l.finishAmendment(nil)
	}
}

func compareKeys(left, right model.PublicKey) int { return bytes.Compare(left[:], right[:]) }

func mergeSorted[T comparable](left, right []T, compare func(T, T) int) []T {
	merged := slices.Concat(left, right)
	slices.SortFunc(merged, compare)
	return slices.Compact(merged)
}

// makePolicy returns the policy of view's successor.
func (a *pendingAmendment) makePolicy(view *placement.View) *model.Policy {
	policy := view.Policy
	policy.RevokedKeys = mergeSorted(policy.RevokedKeys, a.Revoked, compareKeys)
	policy.AbandonedDevices = mergeSorted(policy.AbandonedDevices, a.Abandoned, model.DeviceID.Compare)
	if a.IsRecovery() {
		policy.TrustedBefore = view.Epoch + 1
	}
	if a.InviteGeneration > policy.InviteGeneration {
		var keys []model.PublicKey
		for _, member := range view.Members {
			keys = append(keys, member.Key)
		}
		policy.InviteGeneration, policy.RetainedKeys = a.InviteGeneration, mergeSorted(keys, nil, compareKeys)
	}
	return &policy
}

func (a *pendingAmendment) countAbandoned(view *placement.View) int {
	count := 0
	for _, member := range view.Members {
		if slices.Contains(a.Abandoned, member.Device) {
			count++
		}
	}
	return count
}

func isExcluded(policy *model.Policy, member *model.Member) bool {
	_, isRevoked := slices.BinarySearchFunc(policy.RevokedKeys, member.Key, compareKeys)
	return isRevoked || policy.IsAbandoned(member.Device)
}
