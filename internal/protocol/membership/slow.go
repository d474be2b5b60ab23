package membership

import (
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/tree"
	"cepheid.example/ceres/internal/protocol/wire"
)

// slowSyncFactor times the median sync time of other members, plus Tuning.SlowSyncMargin, makes a member slow.
const slowSyncFactor = 3

// stableSlowDelay is how long a stable member must be slow. It writes more than the others, and has more shards to hand over.
const stableSlowDelay = time.Minute

// slowDetector sets Member.IsSlow of this device. The flag affects only speed.
type slowDetector struct {
	env  *machine.Env
	tree *tree.Tree
	// onChanged follows each change of Env.Self that the view must learn.
	onChanged func()

	// peerSyncTimes holds the sync times of the latest relays, which are random members.
	peerSyncTimes machine.Window
	// slowUntil is the earliest time at which the flag is cleared. Each change moves all shards of the device.
	slowUntil time.Duration
	// fastAt is the last time at which the sync time was not known to exceed the threshold.
	fastAt time.Duration
}

// hasRoomForSlowMember bounds the slow members by a third, so that each other one holds at most half as many shards again.
func hasRoomForSlowMember(view *placement.View, addedCount int) bool {
	return 3*(view.SlowCount+addedCount+1) <= view.PresentCount
}

func isListedAsSlow(env *machine.Env) bool {
	return env.SelfIndex >= 0 && env.View.Members[env.SelfIndex].IsSlow
}

func (d *slowDetector) observeRound(request *wire.RoundRequest) {
	env := d.env
	if request.RelaySyncMicros != 0 {
		d.peerSyncTimes.AddSample(time.Duration(request.RelaySyncMicros) * time.Microsecond)
	}
	if request.Call.Kind != wire.CallHeartbeat || !env.IsMember {
		return
	}
	median := d.peerSyncTimes.ComputeQuantile(0.5)
	threshold := slowSyncFactor*median + env.Tuning.SlowSyncMargin
	if env.SyncTime == 0 || env.SyncTime > threshold/2 {
		d.slowUntil = env.Now() + env.Tuning.SlowHoldTime
	}
	isAboveThreshold := median != 0 && env.SyncTime > threshold
	if !isAboveThreshold {
		d.fastAt = env.Now()
	}
	switch {
	case env.Now() < env.VerificationStalledUntil:
		// A slow member leaves its groups, but stays a source for them.
		d.setSlow(hasRoomForSlowMember(env.View, 0) || isListedAsSlow(env))
	case d.tree.IsFlat():
		d.setSlow(false)
	case env.Self.IsSlow:
		// The view lags behind the requests, so a decision that followed the listed flag would oscillate.
		hasRoom := hasRoomForSlowMember(env.View, 0) || isListedAsSlow(env) && 2*env.View.SlowCount <= env.View.PresentCount
		d.setSlow(env.Now() < d.slowUntil && hasRoom)
	default:
		isLasting := !env.Self.IsStable() || env.Now()-d.fastAt > stableSlowDelay
		// Under congestion the transfers that follow would do more harm than a slow member.
		d.setSlow(isAboveThreshold && isLasting && hasRoomForSlowMember(env.View, 0) && !env.IsCongested())
	}
}

// inheritFlag lets a restarted process join as slow if its device was, so that it copies no shards.
func (d *slowDetector) inheritFlag() {
	d.slowUntil = d.env.Now() + d.env.Tuning.SlowHoldTime
	d.setSlow(isListedAsSlow(d.env))
}

func (d *slowDetector) setSlow(isSlow bool) {
	if self := *d.env.Self; self.IsSlow != isSlow {
		self.IsSlow, d.env.Self = isSlow, &self
		d.env.Logger.Info("speed class changed", "is_slow", isSlow, "sync_time", d.env.SyncTime, "peer_sync_time", d.peerSyncTimes.ComputeQuantile(0.5))
		d.onChanged()
	}
}
