package sim

import (
	"slices"
	"testing"
	"time"
)

// BenchmarkLeaderDeathInViewChange crashes the leader's site while the epoch is sealed, as TestSiteDeathDuringAViewChangeDelaysFewJobs does.
func BenchmarkLeaderDeathInViewChange(b *testing.B) {
	const duration = 3 * time.Second
	reportMeans(b, 10, func(s *simulation, values metrics) {
		s.formSites(160, 256, duration)
		leader := s.drawProcess(func(p *process) bool { return p.device.isLeader() }).device
		site := slices.DeleteFunc(s.listDevices(), func(d *device) bool { return d.slot.site != leader.slot.site })
		isProposed := false
		s.onSend = func(sent sentMessage) {
			if sent.class == classViewAccept && !isProposed {
				isProposed = true
				s.dropMessages(allSlots, s.selectDevices(leader), classViewVote)
			}
		}
		s.restartDevice(removeDevices(s.listDevices(), site...)[0])
		for deadline := s.now + duration; !isProposed && s.now < deadline; {
			s.runFor(time.Millisecond)
		}
		s.runFor(100 * time.Millisecond)
		crashTime, epoch := s.now, s.latestView.Epoch
		s.crashDevices(site)
		for s.latestView.Epoch == epoch && s.now < crashTime+clientWait {
			s.runFor(10 * time.Millisecond)
		}
		values["sealed-ms"] = float64((s.now - crashTime).Milliseconds())
		s.runFor(duration + clientWait)
		latencies := s.listLatencies(crashTime, s.now)
		slices.Sort(latencies)
		values["p90-ms"] = float64(min(clientWait, getQuantile(latencies, 0.9)).Milliseconds())
	})
}
