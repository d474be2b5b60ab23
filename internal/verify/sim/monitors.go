package sim

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

const (
	repairPollInterval  = 100 * time.Millisecond
	blockedPollInterval = 5 * time.Second
)

// watchRepair measures the time from now until victim has left all its groups
// and their running members are voters.
func (s *simulation) watchRepair(victim *process) {
	peer, startTime := victim.peer, s.now
	var shards []model.Shard
	for index := range s.tuning.ShardCount {
		if s.latestView.GetGroup(model.Shard(index)).FindProcess(peer) >= 0 {
			shards = append(shards, model.Shard(index))
		}
	}
	if len(shards) == 0 || !isReachable(victim) {
		return
	}
	isRepaired := func(shard model.Shard) bool {
		group := s.latestView.GetGroup(shard)
		return group.FindProcess(peer) < 0 && !slices.ContainsFunc(group.Members, func(member *model.Member) bool {
			p := s.findProcess(&member.Peer)
			return isReachable(p) && !s.isVoter(p, shard)
		})
	}
	var poll func()
	poll = func() {
		shards = slices.DeleteFunc(shards, isRepaired)
		switch {
		case len(shards) == 0:
			s.statistics.repairTimes = append(s.statistics.repairTimes, s.now-startTime)
		case s.now-startTime > history.CommitTimeout:
			s.statistics.repairTimes = append(s.statistics.repairTimes, never)
		default:
			s.schedule(repairPollInterval, poll)
		}
	}
	// All polls share their instants, because each event of the main lane ends a window.
	s.schedule(repairPollInterval-s.now%repairPollInterval, poll)
}

// countBlockedShards returns the number of shards that a reachable device reports blocked.
func (s *simulation) countBlockedShards() int {
	blocked := map[model.Shard]struct{}{}
	for _, p := range s.listReachableProcesses() {
		for _, shard := range p.core.GetStatus().BlockedShards {
			blocked[shard] = struct{}{}
		}
	}
	return len(blocked)
}

// watchBlockedShards samples countBlockedShards for the rest of the run.
func (s *simulation) watchBlockedShards() {
	s.statistics.MaxBlockedShardCount = max(s.statistics.MaxBlockedShardCount, s.countBlockedShards())
	s.schedule(blockedPollInterval, s.watchBlockedShards)
}

// awaitReadiness runs until every reachable device is a member and a voter in
// all its groups, and notes how long that took.
func (s *simulation) awaitReadiness(label string, timeout time.Duration) {
	startTime := s.now
	findUnready := func() string { return s.findUnreadyDevice(func(model.Shard) bool { return false }) }
	if s.runUntil(timeout, func() bool { return findUnready() == "" }) {
		s.addNote("all %d devices ready %v after %s", len(s.listReachableProcesses()), s.now-startTime, label)
	} else if unready := s.findUnreadyDevice(s.isShardExempt); unready != "" {
		s.fail("no-progress", "%s %v after %s", unready, timeout, label)
	} else {
		s.addNote("%d shards still blocked by destroyed devices %v after %s", s.countBlockedShards(), timeout, label)
	}
}
