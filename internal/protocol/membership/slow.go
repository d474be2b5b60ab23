package membership

import (
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

// slowSyncFactor times the median sync time of other members, plus Tuning.SlowSyncMargin, makes a member slow.
const slowSyncFactor = 3

// speedJudge sets Member.IsSlow of this device. The flag affects only speed.
type speedJudge struct {
	*Membership
	// peerSyncTimes holds the sync times of the latest relays, which are random members.
	peerSyncTimes machine.Window
	// slowUntil is the earliest time at which the flag is cleared. Each change moves all shards of the device.
	slowUntil time.Duration
}

// hasRoomForSlowMember bounds the slow members by a third, so that each other one holds at most half as many shards again.
func hasRoomForSlowMember(view *placement.View, addedCount int) bool {
	return 3*(view.SlowCount+addedCount+1) <= view.PresentCount
}

func (m *Membership) isListedAsSlow() bool {
	return m.env.SelfIndex >= 0 && m.env.View.Members[m.env.SelfIndex].IsSlow
}

func (j *speedJudge) observeRound(request *wire.RoundRequest) {
	env := j.env
	if request.RelaySyncMicros != 0 {
		j.peerSyncTimes.AddSample(time.Duration(request.RelaySyncMicros) * time.Microsecond)
	}
	if request.Call.Kind != wire.CallHeartbeat || !env.IsMember {
		return
	}
	median := j.peerSyncTimes.ComputeQuantile(0.5)
	threshold := slowSyncFactor*median + env.Tuning.SlowSyncMargin
	if env.SyncTime == 0 || env.SyncTime > threshold/2 {
		j.slowUntil = env.Now() + env.Tuning.SlowHoldTime
	}
	switch {
	case j.Tree.IsFlat():
		j.setSlow(false)
	case env.Self.IsSlow:
		// The view lags behind the requests, so a decision that followed the listed flag would oscillate.
		hasRoom := hasRoomForSlowMember(env.View, 0) || j.isListedAsSlow() && 2*env.View.SlowCount <= env.View.PresentCount
		j.setSlow(env.Now() < j.slowUntil && hasRoom)
	default:
		// Under congestion the transfers that follow would do more harm than a slow member.
		j.setSlow(median != 0 && env.SyncTime > threshold && hasRoomForSlowMember(env.View, 0) && !env.IsCongested())
	}
}

// inheritFlag lets a restarted process join as slow if its device was, so that it copies no shards.
func (j *speedJudge) inheritFlag() {
	j.slowUntil = j.env.Now() + j.env.Tuning.SlowHoldTime
	j.setSlow(j.isListedAsSlow())
}

func (j *speedJudge) setSlow(isSlow bool) {
	if self := *j.env.Self; self.IsSlow != isSlow {
		self.IsSlow, j.env.Self = isSlow, &self
		j.env.Logger.Info("speed class changed", "is_slow", isSlow, "sync_time", j.env.SyncTime, "peer_sync_time", j.peerSyncTimes.ComputeQuantile(0.5))
		j.joiner.schedulePoll(0)
	}
}
