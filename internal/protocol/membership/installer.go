package membership

import (
	"cmp"
	"math"

	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

// checkpointInterval is the number of epochs between two stored snapshots.
const checkpointInterval = 64

// installer stores the sequence of views, and derives this process's standing in Env from each (V1, V4).
type installer struct {
	env         *machine.Env
	ledger      *ledger.Ledger
	views       *placement.Cache
	onInstalled func(Transition)

	// memberIncarnation is the last incarnation of this process that was a member, or 0.
	memberIncarnation model.Incarnation
	// isUnadmittedCopy is Origin.IsCopy until a view admits this process.
	isUnadmittedCopy bool

	// previousView is the predecessor of the installed view, or nil if this device has skipped it.
	previousView *placement.View
	// nextCheckpoint is stored half a checkpointInterval after it was installed, so that repair can replay recent views (C5).
	nextCheckpoint *placement.View
}

// start installs the stored view, if there is one. It first passes each view since the checkpoint to observe.
func (i *installer) start(isCopy bool, observe func(*placement.View)) {
	i.env.RestoredBefore, i.isUnadmittedCopy = i.ledger.GetRestoredBefore(), isCopy
	if isCopy {
		i.env.RestoredBefore = math.MaxUint64
	}
	checkpoint := i.ledger.GetCheckpoint()
	if checkpoint == nil {
		return
	}
	view := i.views.BuildView(checkpoint, i.env.Tuning.ShardCount)
	var previous *placement.View
	for decision := i.ledger.GetDecision(view.Epoch); decision != nil; decision = i.ledger.GetDecision(view.Epoch) {
		observe(view)
		previous, view = view, i.views.ApplyChange(view, decision.Change)
	}
	observe(view)
	i.installView(view, nil)
	i.previousView = previous
}

// applyDecision installs the successor of the installed view, which must be the decision's parent.
func (i *installer) applyDecision(decision *model.Decision) {
	current := i.env.View
	next := i.views.ApplyChange(current, decision.Change)
	i.ledger.PutDecision(current.Epoch, decision)
	if next.Epoch%checkpointInterval == 0 {
		i.ledger.PutCheckpoint(i.nextCheckpoint.MakeSnapshot())
		i.ledger.DeleteDecisionsBefore(min(i.nextCheckpoint.Epoch, next.Epoch-min(next.Epoch, model.Epoch(i.env.Tuning.ViewHistoryLength))))
	}
	if _, listed := next.FindMember(i.env.Self.Device); i.env.IsMember && listed != nil && listed.Incarnation != i.env.Self.Incarnation {
		// A join must name the incarnation that it replaces, so its sender ran at the same time as this process.
		defer i.env.Emit(i.env.Host.OnDeviceCloned)
	}
	i.installView(next, decision)
}

// applySnapshot jumps to a later view. This process has missed the epochs in
// between, so it cannot go on as an incarnation that they may list.
func (i *installer) applySnapshot(snapshot *model.Snapshot) {
	i.ledger.DeleteDecisionsBefore(snapshot.Epoch)
	i.ledger.PutCheckpoint(snapshot)
	i.ledger.PutMarks(&wire.StoredMarks{Epoch: snapshot.Epoch})
	if i.env.View != nil {
		i.drawIncarnation()
	}
	i.installView(i.views.BuildView(snapshot, i.env.Tuning.ShardCount), nil)
}

func (i *installer) drawIncarnation() {
	self := *i.env.Self
	self.Incarnation = model.Incarnation(i.env.Random.Uint64() | 1)
	i.env.Self = &self
	i.env.Host.OnIncarnationChanged(self.Incarnation)
}

func (i *installer) installView(view *placement.View, decision *model.Decision) {
	env := i.env
	transition := Transition{Previous: env.View, Decision: decision, WasMember: env.IsMember}
	machine.Assert(env.View == nil || view.Epoch > env.View.Epoch, "V1: views are installed in order")
	machine.Assert(decision == nil || transition.isConsecutive(view), "V1: a decision gives the next view")
	index, listed := view.FindMember(env.Self.Device)
	isListed := listed != nil && listed.Incarnation == env.Self.Incarnation
	env.View, env.SelfIndex, env.IsMember, env.IsSealed = view, index, isListed && !listed.IsAbsent(), false
	if decision == nil || view.Epoch%checkpointInterval == checkpointInterval/2 {
		i.nextCheckpoint = view
	}
	// If a clone was listed, or may have been in a skipped view, it has accepted writes that this disk lacks (C3).
	if isCloneListed := listed != nil && !isListed && !listed.IsAbsent(); (isCloneListed || decision == nil) && !mutation.IsRemoved(mutation.MergeDistrustsCloned) {
		env.MemberSince = 0
	}
	if env.IsMember && i.isUnadmittedCopy && !mutation.IsRemoved(mutation.RestoreIsRemembered) {
		env.RestoredBefore = view.Epoch
		i.ledger.PutRestoredBefore(view.Epoch)
	}
	if env.IsMember {
		env.MemberSince, i.memberIncarnation, i.isUnadmittedCopy = cmp.Or(env.MemberSince, view.Epoch), env.Self.Incarnation, false
	} else if isListed || transition.WasMember && decision != nil {
		i.drawIncarnation()
	}
	if env.IsMember != transition.WasMember {
		env.Logger.Info("membership changed", "is_member", env.IsMember, "epoch", view.Epoch, "member_count", view.PresentCount)
	}
	i.previousView = nil
	if transition.isConsecutive(view) {
		i.previousView = transition.Previous
	}
	i.onInstalled(transition)
}
