package membership

import (
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
)

// stabilityTracker sets Member.Stability of this device, which affects only placement. The stored views are its memory.
type stabilityTracker struct {
	env *machine.Env
	// onChanged follows each change of Env.Self that the view must learn.
	onChanged func()

	// provingSince is the start of this process's membership.
	provingSince time.Duration
	// listed is the Stability of the last view that had this device present.
	listed uint8
	// memberEpoch is the last view that had this process as a member, or the stored one.
	memberEpoch model.Epoch
	wasMember   bool
}

// observeView follows each stored and each installed view. A departure costs one unit of Stability,
// unless the whole mesh has restarted, which says nothing about this device.
func (t *stabilityTracker) observeView(view *placement.View) {
	env := t.env
	if env.IsMember || env.View == nil {
		t.memberEpoch = view.Epoch
	}
	entry := view.FindPresentMember(env.Self.Device)
	if entry != nil {
		t.listed = entry.Stability
	}
	if !t.wasMember {
		t.provingSince = env.Now()
	}
	t.wasMember = env.IsMember
	if env.IsMember {
		return
	}
	hasMeshRestarted := len(view.Lineage) > 0 && view.Lineage[len(view.Lineage)-1].Epoch > t.memberEpoch
	if entry != nil || hasMeshRestarted || t.listed == 0 {
		t.setStability(t.listed)
	} else {
		t.setStability(t.listed - 1)
	}
}

// getProofTime returns one to two times Tuning.StableAge, so that devices which started together copy their shards at different times.
func (t *stabilityTracker) getProofTime() time.Duration {
	age := t.env.Tuning.StableAge
	return age + age/256*time.Duration(t.env.Self.Device[1])
}

func (t *stabilityTracker) observeHeartbeat() {
	env := t.env
	if env.IsMember && env.Now()-t.provingSince >= t.getProofTime() && env.Self.Stability != model.MaxStability {
		t.setStability(model.MaxStability)
		env.Logger.Info("stability changed", "is_stable", true)
		t.onChanged()
	}
}

func (t *stabilityTracker) setStability(stability uint8) {
	if self := *t.env.Self; self.Stability != stability {
		self.Stability, t.env.Self = stability, &self
	}
}
