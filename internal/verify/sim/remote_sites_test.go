package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// formUnequalSites starts six devices in each of five sites. Those past the end of delays or rates are ordinary.
func (s *simulation) formUnequalSites(delays []time.Duration, rates []int64) {
	s.tuning.ShardCount, s.options.SiteCount = 64, 5
	s.useBackhauls()
	s.link.siteDelays, s.link.backhaul.siteRates = delays, rates
	s.formMesh(30)
	s.runFor(30 * time.Second)
}

func (s *simulation) requireRemoteSites(expected ...int) {
	for _, member := range s.latestView.ListPresentMembers() {
		if d := s.devicesByID[member.Device][0]; member.IsRemote != slices.Contains(expected, d.slot.site) {
			s.fail("wrong-site", "%s of site %d has IsRemote %t; expected the remote sites %v", d.name, d.slot.site, member.IsRemote, expected)
		}
	}
}

func TestOnlySitesWithMuchWorseLinksThanMostAreRemote(t *testing.T) {
	for name, test := range map[string]struct {
		delays   []time.Duration
		rates    []int64
		expected []int
	}{
		"equal":           {},
		"distant":         {delays: []time.Duration{0, satelliteDelay, satelliteDelay}, expected: []int{1, 2}},
		"distant founder": {delays: []time.Duration{satelliteDelay}, expected: []int{0}},
		"slow":            {rates: []int64{10e6, 0.7e6, 5e6}, expected: []int{1}},
		"all distant":     {delays: slices.Repeat([]time.Duration{satelliteDelay / 2}, 5)},
		"all slow":        {rates: slices.Repeat([]int64{1e6}, 5)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOnSeedCount(t, 3, func(s *simulation) {
				s.formUnequalSites(test.delays, test.rates)
				s.requireRemoteSites(test.expected...)
				s.startChurn(2*time.Minute, 0.5)
				s.runFor(2 * time.Minute)
				s.requireRemoteSites(test.expected...)
			})
		})
	}
}

func TestRemotenessFollowsTheLinkOnlyAfterADelay(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		s.formUnequalSites([]time.Duration{0, 0}, nil)
		for _, step := range []struct {
			delay, duration time.Duration
			expected        []int
		}{
			{satelliteDelay, 20 * time.Second, nil}, {0, 2 * time.Minute, nil},
			{satelliteDelay, 2 * time.Minute, []int{1}}, {0, 9 * time.Minute, []int{1}}, {0, 3 * time.Minute, nil},
		} {
			s.link.siteDelays[1] = step.delay
			s.runFor(step.duration)
			s.requireRemoteSites(step.expected...)
		}
	})
}

func TestSatelliteSiteCostsTheOthersNothing(t *testing.T) {
	t.Parallel()
	var tails []time.Duration
	for _, hasSatellite := range []bool{false, true} {
		requireNoFailure(t, func(s *simulation) {
			s.executor.blobOutputThreshold, s.executor.blobSize = 25, 300_000
			if hasSatellite {
				s.formUnequalSites([]time.Duration{0, satelliteDelay}, []int64{10e6, 1e6})
			} else {
				s.formUnequalSites(nil, nil)
			}
			load, startTime := s.getHeadlineLoad(), s.now
			load.rate, load.submitters = 10, slices.DeleteFunc(slices.Clone(s.slots), func(candidate *slot) bool { return candidate.site == 1 })
			s.startLoad(load, time.Minute)
			s.runFor(time.Minute + clientTimeout)
			tails = append(tails, getQuantile(s.listLatencies(startTime, s.now), 0.95))
		})
	}
	if 10*tails[1] > 12*tails[0] {
		t.Errorf("p95 is %v beside a satellite site, and %v without; expected at most 1.2 times that", tails[1], tails[0])
	}
}

func TestSatelliteSiteCommitsWithinTenSecondsOfItsReturn(t *testing.T) {
	for name, kinds := range map[string][]siteKind{"routed": nil, "behind NAT": {siteRouted, sitePreservingNAT, sitePreservingNAT}} {
		for _, outage := range []time.Duration{2 * time.Second, 20 * time.Second, 5 * time.Minute} {
			t.Run(name+"/"+outage.String(), func(t *testing.T) {
				t.Parallel()
				runOnSeedCount(t, 2, func(s *simulation) {
					s.topology = &topology{hubCount: 2, kinds: kinds}
					s.formUnequalSites([]time.Duration{0, satelliteDelay}, []int64{10e6, 1e6})
					devices := slices.DeleteFunc(s.listDevices(), func(d *device) bool { return d.slot.site != 1 })
					s.startLoad(loadProfile{rate: 10, minInputSize: 64, maxInputSize: 1024, retryDelay: time.Second}, outage+20*time.Second)
					s.startPartition(s.selectDevices(devices...), false, outage)
					s.runFor(outage)
					s.requireCommitsThrough(devices, 10*time.Second)
					s.requireRemoteSites(1)
				})
			})
		}
	}
}

// requireCommitsThrough fails unless a new job commits through each of devices within timeout. A refusal is repeated.
func (s *simulation) requireCommitsThrough(devices []*device, timeout time.Duration) {
	startTime, pendingCount := s.now, len(devices)
	for _, d := range devices {
		job := s.createJob()
		payload := s.createPayload(job, sharedProgram, 64)
		var submit func()
		submit = func() {
			s.sendRequest(d.process, job, payload, clientWait, func(answer model.Answer) {
				if answer.State == model.StateCommitted {
					pendingCount--
				} else {
					s.schedule(250*time.Millisecond, submit)
				}
			})
		}
		submit()
	}
	s.runUntil(history.CommitTimeout, func() bool { return pendingCount == 0 })
	if s.now-startTime > timeout {
		s.fail("no-progress", "the last of %d devices commits after %v; expected at most %v", len(devices), s.now-startTime, timeout)
	}
}
