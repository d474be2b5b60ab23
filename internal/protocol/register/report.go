package register

import (
	"math"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxTakeovers bounds the takeovers that a device remembers, and maxReportedTakeovers those in one report.
	maxTakeovers         = 1024
	maxReportedTakeovers = 16
)

// takeover is kept in memory only, and outlives the job's commit.
type takeover struct {
	model.Takeover
	key model.JobKey
	at  time.Duration
}

// recordTakeover is called before e grants a lease to ballot.
func (r *Register) recordTakeover(e *entry, ballot, predecessor model.Ballot) {
	// A lease that was released has no end, and neither has the promise of a new entry.
	if e.leaseUntil == 0 || e.promised.HasSameProposer(ballot) {
		return
	}
	if len(r.takeovers) == maxTakeovers {
		r.takeovers = r.takeovers[1:]
	}
	hasLapsed := e.leaseUntil <= r.env.Now() || !e.promised.HasSameProposer(predecessor)
	if hasLapsed && e.lostLeaseCount < math.MaxUint8 {
		e.lostLeaseCount++
	}
	r.takeovers = append(r.takeovers, takeover{model.Takeover{Previous: e.promised, Successor: ballot.Device, HasLapsed: hasLapsed}, e.key, r.env.Now()})
}

// MakeReport returns what this device's acceptor knows about a job.
func (r *Register) MakeReport(key model.JobKey) model.JobReport {
	shard, now := key.GetShard(), r.env.Now()
	report := model.JobReport{IsVoter: r.coverage.IsVoter(shard), AwaitedDevices: r.coverage.ListAwaitedDevices(shard)}
	if record := r.GetCommitted(key); record != nil {
		report.Stage, report.Worker = record.GetStage(), record.Outcome.Worker
	}
	if e := r.entries[key]; e != nil {
		report.Stage, report.Promised, report.LeaseMillis = e.record.GetStage(), e.promised, uint32(max(0, e.leaseUntil-now).Milliseconds())
	}
	for _, known := range r.takeovers {
		if known.key == key {
			known.AgeMillis = uint64((now - known.at).Milliseconds())
			report.Takeovers = append(report.Takeovers, known.Takeover)
		}
	}
	report.Takeovers = report.Takeovers[max(0, len(report.Takeovers)-maxReportedTakeovers):]
	return report
}
