package congestion

import (
	"maps"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

// meanPathDelay is the time after which a first sample counts in pathTable.mean. By then the
// distant members have replied too, and the queues of a burst have been noticed.
const meanPathDelay = 3 * time.Second

// minimumLifetime lets a minimum follow a change of route. It does not run out while the mesh has a limit.
const minimumLifetime = 15 * time.Second

type pathMinimum struct{ roundTrip, measuredAt time.Duration }

// pathTable holds round trips with empty queues, so that distance does not count as congestion.
type pathTable struct {
	env      *machine.Env
	minimums map[model.DeviceID]pathMinimum
	// mean stands for the members without a minimum, which in a large mesh are most. It is 0 until known.
	mean        time.Duration
	sampleCount int
	// pendingSum is the total of the pendingCount first samples that mean lacks.
	pendingSum   time.Duration
	pendingCount int
	timer        machine.Timer
}

// addSample returns the round trip that was expected of member, or 0 if that is unknown.
func (t *pathTable) addSample(member model.DeviceID, roundTrip time.Duration) (expected time.Duration) {
	now := t.env.Now()
	if minimum, isKnown := t.minimums[member]; isKnown {
		if roundTrip <= minimum.roundTrip || now-minimum.measuredAt > minimumLifetime && !t.env.IsCongested() {
			t.minimums[member] = pathMinimum{roundTrip, now}
		}
		return max(1, min(minimum.roundTrip, roundTrip))
	}
	// A first sample from behind a queue would hide that queue.
	if !t.env.IsCongested() {
		t.minimums[member] = pathMinimum{roundTrip, now}
		t.pendingSum, t.pendingCount = t.pendingSum+roundTrip, t.pendingCount+1
		t.env.AdvanceTimer(&t.timer, meanPathDelay, t.updateMean)
	} else if t.env.Congestion.Backoff == 0 && (roundTrip-t.mean).Seconds() > maxQueueDelay {
		return 0 // The limit keeps the queues shorter than that, so member is distant.
	}
	return t.mean
}

func (t *pathTable) updateMean() {
	const maxSampleCount = 256
	if !t.env.IsCongested() {
		t.mean = (t.mean*time.Duration(t.sampleCount) + t.pendingSum) / time.Duration(t.sampleCount+t.pendingCount)
		t.sampleCount = min(maxSampleCount, t.sampleCount+t.pendingCount)
	}
	t.pendingSum, t.pendingCount = 0, 0
}

// removeDepartedMembers keeps the table within the size of the view.
func (t *pathTable) removeDepartedMembers() {
	if view := t.env.View; len(t.minimums) > len(view.Members) {
		maps.DeleteFunc(t.minimums, func(device model.DeviceID, _ pathMinimum) bool { return view.FindPresentMember(device) == nil })
	}
}
