package membership

import (
	"maps"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxBriefMemberships is the number of consecutive brief memberships after which a device is still admitted at once.
	maxBriefMemberships = 2
)

// joinBackoff is the leader's record of a device that it admitted recently. A device that keeps restarting, or can
// send requests but not answer rounds, would otherwise occupy its groups as a non-voter. Its own process cannot remember that.
type joinBackoff struct {
	// address tells the device from a clone, which must replace it so that one of them notices.
	address    string
	admittedAt time.Duration
	briefCount int
	// nextJoinAt is 0 until a later incarnation has asked to join.
	nextJoinAt time.Duration
}

func (l *leader) isBackoffExpired(backoff joinBackoff) bool {
	return l.env.Now()-max(backoff.admittedAt, backoff.nextJoinAt) > 4*l.env.Tuning.EvictionTimeout
}

// recordAdmissions is called before this leader installs change.
func (l *leader) recordAdmissions(change *model.ViewChange) {
	maps.DeleteFunc(l.backoffs, func(_ model.DeviceID, backoff joinBackoff) bool { return l.isBackoffExpired(backoff) })
	for _, member := range change.Admitted {
		if !l.env.View.ListsProcess(&member.Peer) {
			l.backoffs[member.Device] = joinBackoff{address: member.Address, admittedAt: l.env.Now(), briefCount: l.backoffs[member.Device].briefCount}
		}
	}
}

// startBackoff is called for each valid join request of member, and sets the delay at the first one after a brief membership.
func (l *leader) startBackoff(member *model.Member) {
	backoff, isKnown := l.backoffs[member.Device]
	if !isKnown || backoff.address != member.Address || backoff.nextJoinAt != 0 || l.isBackoffExpired(backoff) || l.env.View.ListsProcess(&member.Peer) {
		return
	}
	backoff.briefCount, backoff.nextJoinAt = backoff.briefCount+1, l.env.Now()
	if excess := backoff.briefCount - maxBriefMemberships; excess > 0 {
		backoff.nextJoinAt += l.env.Tuning.HeartbeatInterval * time.Duration(min(1<<min(excess, 8), machine.MaxJoinDelayHeartbeats))
	}
	l.backoffs[member.Device] = backoff
}

// isJoinDelayed reports whether device must stay out of its groups.
func (l *leader) isJoinDelayed(device model.DeviceID) bool {
	return l.env.Now() < l.backoffs[device].nextJoinAt
}
