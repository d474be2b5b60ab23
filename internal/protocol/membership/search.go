package membership

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/wire"
)

// A restarted device cannot tell an old image of its disk from a current one. So it looks
// for a running mesh before it helps to start one, and the running mesh looks for it (V5).

const (
	// searchHeartbeats is how long a restarted process looks for a later view.
	searchHeartbeats = 3
	// probesPerHeartbeat is the number of addresses outside the view that all members together probe.
	probesPerHeartbeat = 16
)

// getSearchTime returns how much longer this process must keep out of rounds that have no quorum.
func (j *joiner) getSearchTime() time.Duration {
	interval, uptime := j.env.Tuning.HeartbeatInterval, j.env.Now()-j.startedAt
	switch {
	case j.forks.IsAbandoned():
		return searchHeartbeats * interval
	case j.installer.memberIncarnation != 0 || mutation.IsRemoved(mutation.RestartedSearchesFirst):
		return 0
	case j.viewSync.getEpoch() == 1 && len(j.contacts) == 0:
		return 0 // A new founder has had no address, so no device can know of it.
	case j.viewSync.fetchTimer.IsRunning() && uptime < machine.MaxSearchHeartbeats*interval:
		return max(searchHeartbeats*interval-uptime, interval/2)
	}
	return max(searchHeartbeats*interval-uptime, 0)
}

// isSearchExtensible reports whether only a running fetch may keep this restarted process from voting in its stored view.
func (j *joiner) isSearchExtensible() bool {
	return j.env.SelfIndex >= 0 && j.installer.memberIncarnation == 0 && j.env.Now()-j.startedAt < machine.MaxSearchHeartbeats*j.env.Tuning.HeartbeatInterval
}

// probeUnlistedAddress sometimes sends the epoch to an absent member or to a contact that is no member. The
// device there may have an old disk, belong to another history, hold a blocked shard, or know no current address.
func (j *joiner) probeUnlistedAddress(isUrgent bool) {
	view := j.env.View
	if !j.env.IsMember || !isUrgent && j.env.Random.IntN(view.PresentCount) >= probesPerHeartbeat {
		return
	}
	var addresses []string
	for _, contact := range j.contacts {
		addresses = append(addresses, contact.Address)
	}
	for _, member := range view.Members {
		if member.IsAbsent() {
			addresses = append(addresses, member.Address)
		}
	}
	// Most contacts are present members. A few draws find one that is not, without a set of all addresses.
	const drawCount = 4
	for range min(drawCount, len(addresses)) {
		if j.probeAddress(addresses[j.env.Random.IntN(len(addresses))]) {
			return
		}
	}
}

// probeAddress sends the epoch to address and returns true, unless a present member has that address.
func (j *joiner) probeAddress(address string) bool {
	if address == "" || slices.ContainsFunc(j.env.View.Members, func(member *model.Member) bool { return member.Address == address && !member.IsAbsent() }) {
		return false
	}
	j.env.Send(&model.Peer{Address: address}, &wire.ViewHint{})
	return true
}

// rememberRemoved keeps probing the members that a small view has removed. In a large one, few old disks are a quorum of any view.
func (j *joiner) rememberRemoved(transition Transition) {
	if transition.Decision == nil || len(transition.Previous.Members) > maxContacts {
		return
	}
	for _, device := range transition.Decision.Change.Removed {
		if _, member := transition.Previous.FindMember(device); member != nil && !j.env.View.Policy.IsRevoked(device) {
			j.addContact(model.Peer{Address: member.Address})
		}
	}
}
