package membership

import (
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// maxPingsPerHeartbeat bounds the leader's traffic after a partition, when a whole side is silent.
const maxPingsPerHeartbeat = 32

// lastPingCopyCount repeats the pings before an eviction. At 15% loss, four single ones all fail once in 170 cases,
// and behind a slow link only the first two are answered in time.
const lastPingCopyCount = 3

// pingSilentMembers asks some of the members that missed the last round directly. A round ends after one
// heartbeat interval, or with its view, so a member behind a slow link misses all of them. Its pong has no deadline.
func (l *leader) pingSilentMembers() {
	l.sendPings()
	// With one ping per heartbeat, two lost datagrams would evict the member.
	l.env.StartTimer(&l.pingTimer, l.env.Tuning.HeartbeatInterval/2, l.sendPings)
}

func (l *leader) sendPings() {
	if len(l.silence) == 0 {
		return
	}
	members, count := l.env.View.Members, 0
	first := l.env.Random.IntN(len(members))
	for offset := 0; offset < len(members) && count < maxPingsPerHeartbeat; offset++ {
		member := members[(first+offset)%len(members)]
		silence, isSilent := l.silence[member.Device]
		if !isSilent {
			continue
		}
		copyCount := 1
		if silence < l.env.Tuning.EvictionTimeout && len(l.silence)*lastPingCopyCount <= maxPingsPerHeartbeat {
			copyCount = lastPingCopyCount
		}
		for range copyCount {
			l.env.Send(&member.Peer, &wire.Ping{})
			count++
		}
	}
}

// handlePing runs once the sender's view is installed, so a pong also shows that views reach this device.
func (l *leader) handlePing(from *model.Peer, ping *wire.Ping) {
	switch {
	case !ping.IsReply && l.env.IsMember:
		l.env.Send(from, &wire.Ping{IsReply: true})
	case ping.IsReply && l.env.View.ListsProcess(from):
		delete(l.silence, from.Device)
	}
}
