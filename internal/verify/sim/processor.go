package sim

import (
	"math"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// maxBatchDelay is the time of the group requests that share a batch with a reply.
const maxBatchDelay = maxLinkBacklog / wire.GroupRequestBatchCount

// processor models the CPU time of a device's received messages, in the order of the node's event loop.
type processor struct {
	messageTime time.Duration // 0 is unlimited
	// freeTime is when all queued messages are handled, and priorityFreeTime when those that are no group requests are.
	freeTime, priorityFreeTime time.Duration
}

// reserveTime queues message at now, and returns when it has been handled.
func (p *processor) reserveTime(now time.Duration, message wire.Message) (readyTime time.Duration, hasRoom bool) {
	isGroupRequest := wire.IsGroupRequest(message)
	if isGroupRequest && p.freeTime-now > maxLinkBacklog {
		return 0, false
	}
	p.freeTime = max(now, p.freeTime) + p.messageTime
	if isGroupRequest {
		return p.freeTime, true
	}
	p.priorityFreeTime = max(now, p.priorityFreeTime) + p.messageTime
	return min(p.freeTime, p.priorityFreeTime+maxBatchDelay), true
}

func runUnequalProcessors(s *simulation) { s.saturateProcessors() }

// saturateProcessors runs a closed loop of small jobs on a fast network, with the device in the last slot three times
// slower than the others. The job rate is about the capacity of equal devices. It returns the least served device's share of the mean rate.
func (s *simulation) saturateProcessors() (minDeviceShare float64) {
	const messagesPerJob, closedLoopLatency, retryDelay = 36, 200 * time.Millisecond, 200 * time.Millisecond
	s.link = linkProfile{roundTripTime: 500 * time.Microsecond, bitsPerSecond: 1e9}
	s.executor.minRunTime, s.executor.maxRunTime = 50*time.Microsecond, 150*time.Microsecond
	s.formMesh(s.options.DeviceCount)
	deviceRate := s.options.JobRate / float64(len(s.slots))
	phase := stormPhase{start: s.now + s.options.Duration/3, end: s.now + s.options.Duration, outcomeCounts: make([]int, len(s.slots))}
	for _, origin := range s.slots {
		origin.processor.messageTime = time.Duration(float64(time.Second) / (deviceRate * messagesPerJob))
		var submit func()
		submit = func() {
			if s.now >= phase.end {
				return
			}
			job := s.createJob()
			s.sendRequest(origin.device.process, job, s.createPayload(job, sharedProgram, 64), stormJobTimeout, func(answer model.Answer) {
				if answer.State != model.StateCommitted {
					s.schedule(retryDelay, submit)
					return
				}
				phase.recordOutcome(s.now, origin)
				submit()
			})
		}
		for range int(math.Ceil(closedLoopLatency.Seconds() * deviceRate)) {
			s.schedule(s.random.drawDuration(0, closedLoopLatency), submit)
		}
	}
	slow := s.slots[len(s.slots)-1]
	slow.processor.messageTime *= 3
	s.runFor(s.options.Duration)
	seconds := (phase.end - phase.start).Seconds()
	s.addNote("saturation: %.0f jobs/s in all; the slow device got %.1f, and the least served one %.1f, which is %.0f%% of the mean",
		float64(phase.countOutcomes())/seconds, float64(phase.outcomeCounts[slow.index])/seconds, float64(slices.Min(phase.outcomeCounts))/seconds, 100*phase.getMinDeviceShare())
	for _, target := range s.slots {
		target.processor.messageTime = 0 // At a low job rate, the verification alone would saturate it.
	}
	s.finishScenario()
	return phase.getMinDeviceShare()
}
