package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// pollKinds selects each way of showing a majority.
var pollKinds = map[string]func(*simulation){
	"sample":   func(s *simulation) { s.tuning.MaxPolledSites = 2 },
	"sites":    func(*simulation) {},
	"barriers": func(s *simulation) { s.tuning.MaxPollSize = 0 },
}

// foundSatelliteMesh puts three of ten sites behind satellites. Each shares a subtree with a near one.
func (s *simulation) foundSatelliteMesh(duration time.Duration) {
	const deviceCount, satelliteDelay = 120, 275 * time.Millisecond
	s.tuning.ShardCount, s.options.SiteCount = 64, 10
	s.useBackhauls()
	s.link.siteDelays = []time.Duration{0, satelliteDelay, 0, satelliteDelay, 0, satelliteDelay}
	for range deviceCount {
		added := s.addSlot()
		added.isRemote = s.link.getSiteDelay(added.site) > 0
	}
	s.foundMesh(deviceCount)
	s.startLoad(loadProfile{rate: 100, minInputSize: 64, maxInputSize: 64, retryDelay: time.Second}, settlingTime+duration)
	s.runFor(settlingTime)
}

func TestMajorityIsShownWithoutTheRemoteMembers(t *testing.T) {
	t.Parallel()
	const duration, maxDelay = 5 * time.Second, 300 * time.Millisecond
	for name, selectKind := range pollKinds {
		requireNoFailure(t, func(s *simulation) {
			selectKind(s)
			s.foundSatelliteMesh(duration)
			s.runFor(duration)
			var delays []time.Duration
			for range 100 {
				// A lookup takes a poll or a barrier, and no group.
				p, startTime := s.drawProcess(func(p *process) bool { return !p.device.slot.isRemote }), s.now
				p.scheduleCallback(0, func() {
					p.core.UpdateCatalog(model.CatalogChange{}, func(model.Catalog, model.Cause) { delays = append(delays, p.now-startTime) })
				})
				s.runFor(50 * time.Millisecond)
			}
			s.runFor(time.Second)
			slices.Sort(delays)
			if len(delays) != 100 || getQuantile(delays, 0.9) > maxDelay {
				t.Errorf("%s: the majority took %s; expected a p90 of at most %v", name, formatPercentiles(delays), maxDelay)
			}
		})
	}
}

// The first side has all groups and most near members. The second needs the remote ones for its majority.
func TestRemoteMembersCountTowardTheMajority(t *testing.T) {
	t.Parallel()
	for name, selectKind := range pollKinds {
		for _, testCase := range []struct {
			nearCount, remoteCount int
			expected               model.JobState
		}{{60, 0, model.StateUnavailable}, {40, 36, model.StateCommitted}} {
			requireNoFailure(t, func(s *simulation) {
				selectKind(s)
				s.foundSatelliteMesh(0)
				job := s.createJob()
				group := s.listGroupDevices(s.latestView.GetGroup(job.key.GetShard()))
				others := removeDevices(s.listDevices(), group...)
				remote := slices.DeleteFunc(slices.Clone(others), func(d *device) bool { return !d.slot.isRemote })
				side := slices.Concat(slices.Concat(group, removeDevices(others, remote...))[:testCase.nearCount], remote[:min(len(remote), testCase.remoteCount)])
				s.startPartition(s.selectDevices(side...).invert(), false, time.Hour)
				if answer := s.requestAnswer(group[0].process, job, s.createPayload(job, sharedProgram, 8), clientWait); answer.State != testCase.expected {
					t.Errorf("%s: the job has state %v; expected %+v", name, answer.State, testCase)
				}
			})
		}
	}
}

func TestManySitesArePolledByASample(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		s.tuning.MaxPolledSites = backhaulSiteCount - 1
		s.formSites(160, 64, 2*time.Second)
		siteCount, sampleCount := countSentMessages[*wire.SitePoll](s, time.Second), countSentMessages[*wire.PresencePoll](s, time.Second)
		if siteCount > 0 || sampleCount == 0 {
			t.Errorf("%d SitePolls and %d PresencePolls were sent; expected only the latter", siteCount, sampleCount)
		}
	})
}
