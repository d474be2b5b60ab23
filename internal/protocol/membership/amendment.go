package membership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/tree"
	"cepheid.example/ceres/internal/protocol/wire"
)

// amendmentTimeout is how long this device tries to get an amendment decided.
const amendmentTimeout = 20 * time.Second

// recoveryAdmissionTimeout leaves a recovery that already works time to report its success.
const recoveryAdmissionTimeout = amendmentTimeout / 2

// Errors of Amend.
var (
	ErrAmendmentRefused = errors.New("the policy change is refused")
	ErrAmendmentTimeout = errors.New("no quorum confirmed the policy change in time; it may still take effect")
)

var errNotListed = fmt.Errorf("%w: this device is not listed in its view; use a device that is", ErrAmendmentRefused)

// Amendment is an operator's change to the admission policy or the field size.
type Amendment struct {
	// InviteGeneration, if above the policy's, ends the older invites. The present members that are not Silent stay admitted.
	InviteGeneration uint32
	// Revoked devices are removed from the view, and their keys refused permanently. It must name every member and abandoned device with one of those keys.
	Revoked []model.DeviceID
	// FeatureLevel, if above the policy's, becomes the active one. Every listed member must support it (V8).
	FeatureLevel model.FeatureLevel
	// RevokedKeys repeats revocations that a restore has lost. It names no IDs, because they were checked the first time.
	RevokedKeys []model.KeyFingerprint
	// CommandGeneration, if above the policy's, becomes that, together with Certificates.
	CommandGeneration uint32
	Certificates      []model.RenewedCertificate
	// RenewalSecret replaces the policy's together with the invite, and otherwise only an empty one.
	RenewalSecret string
	// TrustsRestarted is the mild recovery step: restarted disks count as current,
	// so a plain majority suffices for this view change and for C3 on past epochs.
	TrustsRestarted bool
	// Abandoned is the severe recovery step: these devices count as lost permanently,
	// and with them every write that only they hold. It implies TrustsRestarted.
	Abandoned []model.DeviceID
	// AbandonsForks ends the wait for the histories that the view has recorded. Their IDs can then commit anew (V7).
	AbandonsForks bool
	// ResizesField lowers the field size to the connected members (V6).
	ResizesField bool
	// Silent, with ResizesField, InviteGeneration or Abandoned, is Survey.Silent. Those that also miss this device's rounds are evicted without EvictionTimeout.
	Silent []*model.Member
	// Answering, with Abandoned, holds the other members of that survey. None is evicted before EvictionTimeout.
	Answering []*model.Member
	// FaultyWorker is added to the policy's faulty workers, and RepairedWorkers are removed from them (O5).
	FaultyWorker    *model.FaultyWorker
	RepairedWorkers []model.DeviceID
}

func (a *Amendment) listsAsAnswering(device model.DeviceID) bool {
	return slices.ContainsFunc(a.Answering, func(member *model.Member) bool { return member.Device == device })
}

// IsRecovery reports whether the amendment weakens the quorum rules.
func (a *Amendment) IsRecovery() bool { return a.TrustsRestarted || len(a.Abandoned) > 0 }

type pendingAmendment struct {
	Amendment
	startEpoch model.Epoch
	startedAt  time.Duration
	done       func(error)
	timer      machine.Timer
	// retryAt is the earliest time of the next ballot in the installed view, after one was preempted.
	retryAt time.Duration

	countedView    *placement.View
	abandonedCount int
}

func (l *leader) amend(amendment Amendment, done func(error)) {
	self := l.env.Self
	hasOwnKey := func(device model.DeviceID) bool { return device.GetKeyFingerprint() == self.Device.GetKeyFingerprint() }
	switch {
	case l.env.View == nil || l.env.SelfIndex < 0 && !amendment.IsRecovery():
		done(errNotListed)
		return
	case l.amendment != nil:
		done(fmt.Errorf("%w: another one is in progress on this device", ErrAmendmentRefused))
		return
	case slices.ContainsFunc(amendment.Revoked, hasOwnKey), slices.Contains(amendment.RevokedKeys, self.Device.GetKeyFingerprint()),
		slices.Contains(amendment.Abandoned, self.Device):
		done(fmt.Errorf("%w: a device cannot exclude itself or a copy of its data directory; use another device", ErrAmendmentRefused))
		return
	}
	pending := &pendingAmendment{Amendment: amendment, startEpoch: l.env.View.Epoch, startedAt: l.env.Now(), done: done}
	if err := cmp.Or(pending.checkViewSize(l.env.View), pending.checkFeatureLevel(l.env.View)); err != nil {
		done(err)
		return
	}
	l.amendment = pending
	l.env.StartTimer(&l.amendment.timer, amendmentTimeout, func() { l.finishAmendment(ErrAmendmentTimeout) })
	switch {
	case l.env.SelfIndex < 0:
		l.delegateRecovery(pending)
		return
	case l.isLeading:
		l.audience = tree.AllMembers
		l.startHeartbeat()
	default:
		l.startLeading()
	}
	for _, member := range amendment.Silent {
		l.silence[member.Device] = l.env.Tuning.EvictionTimeout
	}
}

// delegateRecovery asks the first member that answers to propose the recovery, until a view with it lists this device.
func (l *leader) delegateRecovery(pending *pendingAmendment) {
	l.surveyMembers(func(survey Survey) {
		answering := slices.Concat(survey.Running, survey.Restarted)
		abandonedIndex := slices.IndexFunc(answering, func(member *model.Member) bool { return slices.Contains(pending.Abandoned, member.Device) })
		switch {
		case l.amendment != pending:
			return
		case pending.isApplied(l.env.View) && l.env.IsMember:
			l.finishAmendment(nil)
			return
		case !pending.isApplied(l.env.View) && abandonedIndex >= 0:
			// The delegate would refuse too, but it does not reply.
			l.finishAmendment(makeAnswersAgainError(answering[abandonedIndex].Device))
			return
		case !pending.isApplied(l.env.View) && len(answering) > 0:
			_, devices := model.ListIdentities(slices.Concat(answering, pending.Answering))
			l.env.Send(&answering[0].Peer, &wire.RecoveryRequest{Abandoned: pending.Abandoned, Answering: model.MergeSorted(devices, nil, model.DeviceID.Compare)})
		}
		l.env.StartTimer(new(machine.Timer), l.env.Tuning.HeartbeatInterval, func() { l.delegateRecovery(pending) })
	})
}

// handleRecoveryRequest applies the step that delegateRecovery has sent.
func (l *leader) handleRecoveryRequest(request *wire.RecoveryRequest) {
	amendment := Amendment{TrustsRestarted: true, Abandoned: request.Abandoned}
	for _, device := range request.Answering {
		if _, member := l.env.View.FindMember(device); member != nil {
			amendment.Answering = append(amendment.Answering, member)
		}
	}
	l.amend(amendment, func(error) {})
}

// checkViewSize refuses an amendment that would remove a member unasked, or leave fewer present members than eviction does (V2).
func (a *pendingAmendment) checkViewSize(view *placement.View) error {
	policy, fieldSize, presentCount := a.makePolicy(view), view.FieldSize, 0
	if err := cmp.Or(a.checkSharedKeys(view, policy), a.checkSilentMembers(view)); err != nil {
		return err
	}
	for _, member := range view.Members {
		if isExcluded(policy, member) {
			fieldSize = subtractDeparture(view, member.Device, fieldSize)
		} else if !member.IsAbsent() {
			presentCount++
		}
	}
	if a.IsRecovery() || presentCount == view.PresentCount || presentCount >= getMinPresentCount(fieldSize) {
		return nil
	}
	return makeTooFewMembersError(presentCount, fieldSize)
}

// checkSharedKeys refuses a revocation whose policy shuts out a member, a missing or an abandoned device that Revoked does
// not name. The last two may be only cut off, with queued sheets or the sole copies of committed jobs.
func (a *pendingAmendment) checkSharedKeys(view *placement.View, policy *model.Policy) error {
	if len(a.Revoked) == 0 {
		return nil
	}
	unnamed := slices.DeleteFunc(model.MergeSorted(listExpectedDevices(view), view.Policy.AbandonedDevices, model.DeviceID.Compare), func(device model.DeviceID) bool {
		return !policy.IsRevoked(device) || view.Policy.IsRevoked(device) || slices.Contains(a.Revoked, device)
	})
	if len(unnamed) == 0 {
		return nil
	}
	return fmt.Errorf("%w: it would also shut out %d other members, missing or abandoned devices with the same key: %v. "+
		"`ceres invite --replace` shuts out a lost device and keeps its running copies. To revoke the key, first run `ceres leave` on each of them, "+
		"or name those that are lost too or are earlier IDs of the lost device", ErrAmendmentRefused, len(unnamed), unnamed)
}

// listExpectedDevices returns the IDs of the members and of the missing devices.
func listExpectedDevices(view *placement.View) (devices []model.DeviceID) {
	for _, member := range view.Members {
		devices = append(devices, member.Device)
	}
	for _, missing := range view.Missing.Devices {
		devices = append(devices, missing.Device)
	}
	return devices
}

// checkSilentMembers refuses a new invite if V2 forbids evicting the Silent members, because a present member needs no invite.
func (a *pendingAmendment) checkSilentMembers(view *placement.View) error {
	if a.InviteGeneration <= view.Policy.InviteGeneration {
		return nil
	}
	answeringCount := len(a.listAnsweringMembers(view))
	if answeringCount >= min(view.PresentCount, getMinPresentCount(view.FieldSize)) {
		return nil
	}
	return fmt.Errorf("%w: only %d members answer, too few at a field size of %d to shut out the others; "+
		"start or join more devices, or run `ceres resize`, and then repeat this command", ErrAmendmentRefused, answeringCount, view.FieldSize)
}

// listAnsweringMembers returns the present members of view that are not Silent.
func (a *pendingAmendment) listAnsweringMembers(view *placement.View) []*model.Member {
	silentProcesses := make(map[model.DeviceID]model.Incarnation, len(a.Silent))
	for _, member := range a.Silent {
		silentProcesses[member.Device] = member.Incarnation
	}
	return slices.DeleteFunc(slices.Clone(view.Members), func(member *model.Member) bool {
		return member.IsAbsent() || silentProcesses[member.Device] == member.Incarnation
	})
}

func makeTooFewMembersError(presentCount, fieldSize int) error {
	return fmt.Errorf("%w: it would leave %d members, and a field size of %d needs at least %d; join another device first, or see `ceres resize`",
		ErrAmendmentRefused, presentCount, fieldSize, getMinPresentCount(fieldSize))
}

// checkAbandonedAreSilent refuses a severe recovery if a device that it names has answered round (V2).
// A partition may heal while the step is pending, and the remnant would then remove the working majority.
func (a *pendingAmendment) checkAbandonedAreSilent(view *placement.View, round *tree.Round) error {
	for _, device := range a.Abandoned {
		if index, _ := view.FindMember(device); index >= 0 && round.GetMemberVotes(index).Present != 0 {
			return makeAnswersAgainError(device)
		}
	}
	return nil
}

// checkMergeHasEnded refuses a resize if a merge has begun while it was pending. Without a majority, the merge itself needs the resize.
func (a *pendingAmendment) checkMergeHasEnded(env *machine.Env) error {
	if a.ResizesField && env.AwaitsForkedDevices() && env.HasMajority() {
		return fmt.Errorf("%w: the mesh has begun to merge the jobs of a fork; keep all devices running and in range, and repeat this command once `ceres list` works again", ErrAmendmentRefused)
	}
	return nil
}

func makeAnswersAgainError(device model.DeviceID) error {
	return fmt.Errorf("%w: device %v answers again, so it cannot be abandoned; check whether a recovery is still needed", ErrAmendmentRefused, device)
}

func (l *leader) finishAmendment(err error) {
	amendment := l.amendment
	l.amendment = nil
	amendment.timer.Stop()
	l.env.Emit(func() { amendment.done(err) })
}

// checkAmendment completes the pending amendment if the installed view contains it and works. A
// recovery goes on through further views until a majority runs as the listed incarnations, because the
// first may be decided before the restarted devices have asked to join, and would again have no quorum.
// It trusts only the disks that it admits, so for recoveryAdmissionTimeout it also waits for the other restarted members.
func (l *leader) checkAmendment(heartbeat *tree.Round) {
	pending, votes := l.amendment, heartbeat.Counts.Present
	if pending == nil || !l.getQuorumRule().isMetWithoutRestarted(votes) || !pending.isApplied(l.env.View) {
		return
	}
	if !pending.IsRecovery() || votes.Restarted == 0 || l.env.Now()-pending.startedAt >= recoveryAdmissionTimeout {
		l.finishAmendment(nil)
	}
}

// recordDecision ends the backoff. It also ends the resize once a view has made one, so that no ballot with it can be decided after the answer.
func (a *pendingAmendment) recordDecision(decision *model.Decision) {
	a.retryAt = 0
	if decision != nil && decision.Change.Kind.ResetsFieldSize() {
		a.ResizesField = false
	}
}

func (a *pendingAmendment) isApplied(view *placement.View) bool {
	current, amended := &view.Policy, a.makePolicy(view)
	return !a.ResizesField && a.FeatureLevel <= current.GetFeatureLevel() && slices.Equal(amended.FaultyWorkers, current.FaultyWorkers) &&
		amended.RenewalSecret == current.RenewalSecret && amended.InviteGeneration == current.InviteGeneration && len(amended.RevokedKeys) == len(current.RevokedKeys) &&
		amended.ForksAbandonedBefore == current.ForksAbandonedBefore && amended.CommandGeneration == current.CommandGeneration &&
		len(amended.AbandonedDevices) == len(current.AbandonedDevices) && (!a.IsRecovery() || current.TrustedBefore > a.startEpoch)
}

// makePolicy returns the policy of view's successor.
func (a *pendingAmendment) makePolicy(view *placement.View) *model.Policy {
	policy := view.Policy
	policy.FaultyWorkers = a.amendFaultyWorkers(view)
	revokedKeys := slices.Clone(a.RevokedKeys)
	for _, device := range a.Revoked {
		revokedKeys = append(revokedKeys, device.GetKeyFingerprint())
	}
	policy.RevokedKeys = model.MergeSorted(policy.RevokedKeys, revokedKeys, cmp.Compare)
	policy.RevokedDevices = model.MergeSorted(policy.RevokedDevices, a.Revoked, model.DeviceID.Compare)
	if a.CommandGeneration > policy.CommandGeneration {
		policy.CommandGeneration, policy.Certificates = a.CommandGeneration, a.Certificates
	}
	policy.AbandonedDevices = model.MergeSorted(policy.AbandonedDevices, a.Abandoned, model.DeviceID.Compare)
	// The list need not grow: the zero ID, which stands for unknown holders, may be abandoned again.
	if len(a.Abandoned) > 0 && view.Policy.AbandonedBefore <= a.startEpoch || len(policy.AbandonedDevices) > len(view.Policy.AbandonedDevices) {
		policy.AbandonedBefore = view.Epoch + 1
	}
	if canRaiseFeatureLevel(view, a.FeatureLevel) {
		policy.FeatureLevel = a.FeatureLevel
	}
	if a.AbandonsForks && policy.ForksAbandonedBefore <= a.startEpoch {
		policy.ForksAbandonedBefore = a.startEpoch + 1
	}
	if a.IsRecovery() {
		policy.TrustedBefore = view.Epoch + 1
	}
	policy.RenewalSecret = cmp.Or(policy.RenewalSecret, a.RenewalSecret)
	if a.InviteGeneration > policy.InviteGeneration {
		policy.RenewalSecret = cmp.Or(a.RenewalSecret, policy.RenewalSecret)
		policy.InviteGeneration = a.InviteGeneration
		policy.RetainedKeys, policy.RetainedDevices = model.ListIdentities(a.listAnsweringMembers(view))
	}
	return &policy
}

// getChangeKind returns the kind of the change of view to policy, the result of makePolicy.
func (a *pendingAmendment) getChangeKind(view *placement.View, policy *model.Policy) model.ChangeKind {
	switch {
	case policy.AbandonedBefore != view.Policy.AbandonedBefore:
		return model.ChangeSevereRecovery
	case a.ResizesField:
		return model.ChangeResize
	}
	return model.ChangeRoutine
}

// countAbandoned counts once for each view, because every reply to a round asks, and 4,000 members take milliseconds.
func (a *pendingAmendment) countAbandoned(view *placement.View) int {
	if a.countedView != view {
		a.countedView, a.abandonedCount = view, 0
		for _, member := range view.Members {
			if slices.Contains(a.Abandoned, member.Device) {
				a.abandonedCount++
			}
		}
	}
	return a.abandonedCount
}

func isExcluded(policy *model.Policy, member *model.Member) bool {
	return policy.IsRevoked(member.Device) || policy.IsAbandoned(member.Device)
}
