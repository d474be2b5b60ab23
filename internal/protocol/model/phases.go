package model

import (
	"math"
	"time"
)

// JobPhase is what a job waits for on the device that drives it.
type JobPhase uint8

// The values of JobPhase, in their usual order.
const (
	PhaseIntake     JobPhase = iota // the input's upload, and the node's event queue
	PhasePlacement                  // the uplink, or the end of another device's lease
	PhaseRemote                     // another device, which is the worker
	PhaseLease                      // the promises of a majority
	PhaseQueue                      // a free worker, and the program
	PhaseRun                        // the sandbox
	PhaseWrite                      // the acceptances of a majority
	PhaseStragglers                 // the other members' acceptances, or marks on them
	PhaseMajority                   // the poll or barrier, after everything else
	PhaseRestart                    // a new ballot for an outcome that is ready
	PhaseAnswer                     // the node's HTTP handler
	JobPhaseCount
)

func (p JobPhase) String() string {
	return [JobPhaseCount]string{"intake", "placement", "remote", "lease", "queue", "run", "write", "stragglers", "majority", "restart", "answer"}[p]
}

// PhaseTimes holds the microseconds that a job has spent in each phase.
type PhaseTimes [JobPhaseCount]uint32

// AddTime adds duration to phase, which saturates at 71 minutes.
func (t *PhaseTimes) AddTime(phase JobPhase, duration time.Duration) {
	t[phase] = uint32(min(int64(t[phase])+duration.Microseconds(), math.MaxUint32))
}

// GetTime returns the time spent in phase.
func (t *PhaseTimes) GetTime(phase JobPhase) time.Duration {
	return time.Duration(t[phase]) * time.Microsecond
}

// ComputeTotal returns the sum over all phases.
func (t *PhaseTimes) ComputeTotal() (total time.Duration) {
	for phase := range JobPhaseCount {
		total += t.GetTime(phase)
	}
	return total
}
