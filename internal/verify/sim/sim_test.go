package sim

import (
	"io"
	"runtime"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
	"cepheid.example/ceres/internal/verify/history"
)

func runSimulation(t *testing.T, options Options) *Result {
	t.Helper()
	result, err := Run(options)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestRandomSeedsKeepPromises(t *testing.T) {
	const seedCount = 200
	commitCount, minorityCount := 0, 0
	err := Search(Options{Seed: 1}, seedCount, runtime.GOMAXPROCS(0), func(seed uint64, result *Result) bool {
		if result.Failure != nil {
			t.Errorf("%v\nreplay: go run ./cmd/ceres-sim run --seed %d --trace", result.Failure, seed)
			return false
		}
		commitCount += result.History.CommittedJobCount
		minorityCount += result.History.MinorityOperationCount
		return true
	})
	if err != nil {
		t.Fatal(err)
	}
	if commitCount < seedCount || minorityCount == 0 {
		t.Errorf("the seeds had %d commits and %d requests on a minority side; expected at least %d and 1", commitCount, minorityCount, seedCount)
	}
}

func TestScenariosKeepPromises(t *testing.T) {
	for _, scenario := range Scenarios[1:] {
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			result := runSimulation(t, Options{
				Scenario: scenario.Name, Seed: 1, DeviceCount: 24, Duration: min(scenario.Duration, 20*time.Second), JobRate: 10,
				TuningOverrides: map[string]string{"ShardCount": "16"}, IsEncoding: true,
			})
			if result.Failure != nil {
				t.Fatal(result.Failure)
			}
			for _, promise := range []history.Promise{history.P1, history.P2, history.P4} {
				if verdict := result.History.Promises[promise].Verdict; verdict != history.VerdictHeld {
					t.Errorf("%v: %s; expected %s", promise, verdict, history.VerdictHeld)
				}
			}
		})
	}
}

func TestSeedDeterminesRun(t *testing.T) {
	t.Parallel()
	seedsByHash := map[uint64]uint64{}
	for seed := range uint64(16) {
		first := runSimulation(t, Options{Seed: seed}).TraceHash
		options := Options{Seed: seed}
		if seed%3 == 0 {
			options.Trace = io.Discard
		}
		if second := runSimulation(t, options).TraceHash; second != first {
			t.Errorf("seed %d gave the trace hashes %x and %x", seed, first, second)
		}
		if other, isKnown := seedsByHash[first]; isKnown {
			t.Errorf("seeds %d and %d have the same trace hash", other, seed)
		}
		seedsByHash[first] = seed
	}
}

// It changes GOMAXPROCS, so it must not run in parallel with other tests.
func TestParallelLanesDoNotDependOnCoreCount(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	var expectedHash uint64
	var expectedTrace string
	for _, coreCount := range []int{1, 2, 8} {
		runtime.GOMAXPROCS(coreCount)
		var trace strings.Builder
		options := Options{Scenario: "churn", DeviceCount: 40, Duration: 30 * time.Second, JobRate: 5, TuningOverrides: map[string]string{"ShardCount": "16"}}
		if coreCount != 2 {
			options.Trace = &trace
		}
		result := runSimulation(t, options)
		if result.Failure != nil {
			t.Fatal(result.Failure)
		}
		if coreCount == 1 {
			expectedHash, expectedTrace = result.TraceHash, trace.String()
		}
		if result.TraceHash != expectedHash || options.Trace != nil && trace.String() != expectedTrace {
			t.Errorf("%d cores gave the trace hash %x and %d bytes of trace; expected %x and %d", coreCount, result.TraceHash, trace.Len(), expectedHash, len(expectedTrace))
		}
	}
}

func TestParallelLanesReportFailures(t *testing.T) {
	for kind, inject := range map[string]func(*process){
		"panic":        func(*process) { panic("injected") },
		"send-to-self": func(p *process) { p.Send(p.peer, wire.Envelope{Message: &wire.ViewHint{}}) },
		"livelock": func(p *process) {
			var repeat func()
			repeat = func() { p.scheduleCallback(0, repeat) }
			repeat()
		},
		"view-fork": func(p *process) {
			forked := *p.core.GetView()
			forked.Hash[0]++
			p.OnViewInstalled(&forked)
		},
		"ballot-reused": func(p *process) {
			for input := range byte(2) {
				record := &model.Record{Job: model.Job{ID: p.simulation.jobs[0].id, Spec: model.Spec{Input: model.BlobRef{Digest: model.Digest{input}}}}}
				p.Send(&model.Peer{}, wire.Envelope{Message: &wire.Accept{Record: record}})
			}
		},
	} {
		scenario := Scenario{run: func(s *simulation) {
			s.useParallelLanes()
			s.tuning.ShardCount = 2
			s.formMesh(3)
			s.createJob()
			p := s.drawProcess(isAnyProcess)
			p.scheduleCallback(time.Millisecond, func() { inject(p) })
			s.runFor(time.Second)
		}}
		if failure := scenario.simulate(Options{}).Failure; failure == nil || failure.Kind != kind {
			t.Errorf("failure is %v; expected kind %s", failure, kind)
		}
	}
}

func TestStallAndPanicAreFailures(t *testing.T) {
	for kind, inject := range map[string]func(*simulation){
		"panic": func(s *simulation) { s.schedule(0, func() { panic("injected") }) },
		"no-progress": func(s *simulation) {
			s.addLinkFault(&linkFault{senders: allSlots, receivers: allSlots, classes: classAcceptDone, endTime: time.Hour})
		},
	} {
		scenario := Scenario{run: func(s *simulation) {
			s.tuning.ShardCount = 2
			s.formMesh(5)
			inject(s)
			s.verifyProgress()
		}}
		if failure := scenario.simulate(Options{}).Failure; failure == nil || failure.Kind != kind {
			t.Errorf("failure is %v; expected kind %s", failure, kind)
		}
	}
}

func TestDestroyedGroupBlocksOnlyItsShard(t *testing.T) {
	scenario := Scenario{run: func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 2, 3
		s.formMesh(20)
		for _, d := range s.listGroupDevices(s.latestView.GetGroup(0)) {
			s.destroyDevice(d)
		}
		s.verifyProgress()
	}}
	if result := scenario.simulate(Options{}); result.Failure != nil || result.StalledShardCount != 1 || result.MaxBlockedShardCount != 1 {
		t.Errorf("failure %v, %d shards stalled, %d reported blocked; expected none, 1 and 1", result.Failure, result.StalledShardCount, result.MaxBlockedShardCount)
	}
}

func TestRunRejectsInvalidOptions(t *testing.T) {
	for expected, options := range map[string]Options{
		"unknown scenario":     {Scenario: "other"},
		"device count is 1":    {DeviceCount: 1},
		"group size is 16":     {GroupSize: 16},
		"duration is -1s":      {Duration: -time.Second},
		"job rate is -1":       {JobRate: -1},
		"unknown tuning field": {TuningOverrides: map[string]string{"Other": "1"}},
		"ViewInterval":         {TuningOverrides: map[string]string{"ViewInterval": "1"}},
		"ShardCount is 0":      {TuningOverrides: map[string]string{"ShardCount": "0"}},
	} {
		if _, err := Run(options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Run(%+v) returned error %v; expected one with %q", options, err, expected)
		}
	}
}

func TestJoinerIsExcusedOnlyWithoutAnyReachableAddress(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(s *simulation, joiner *process, founder, other *device)
		isExempt bool
	}{
		"no address": {func(*simulation, *process, *device, *device) {}, true},
		"another device at the founder's address": {func(s *simulation, _ *process, founder, _ *device) { s.startNewDevice(founder.slot) }, false},
		"another device at a contact's address": {func(s *simulation, joiner *process, _, other *device) {
			joiner.contacts = append(joiner.contacts, model.Peer{Address: other.address})
			s.startNewDevice(other.slot)
		}, false},
		"a message from a later view": {func(s *simulation, joiner *process, _, other *device) {
			joiner.deliverMessage(&event{sender: other.process.peer, receiver: joiner.device, envelope: wire.Envelope{Epoch: 2, Message: &wire.ViewHint{}}})
		}, false},
	} {
		scenario := Scenario{run: func(s *simulation) {
			s.tuning.ShardCount, s.hasDiscovery = 1, false
			s.createMesh(1, 0)
			founder := s.slots[0].device
			s.addLinkFault(&linkFault{senders: allSlots, receivers: allSlots, classes: classRound | classJoin, endTime: time.Hour})
			joiner := s.startNewDevice(s.addSlot()).process
			joiner.Send(founder.process.peer, wire.Envelope{Message: &wire.ViewRequest{}})
			s.runFor(time.Second)
			s.crashDevice(founder)
			test.prepare(s, joiner, founder, s.startNewDevice(s.addSlot()))
			if isExempt := s.knowsNoReachablePeer(joiner); isExempt != test.isExempt {
				t.Errorf("%s: the excuse is %t; expected %t", name, isExempt, test.isExempt)
			}
		}}
		if failure := scenario.simulate(Options{}).Failure; failure != nil {
			t.Errorf("%s: %v", name, failure)
		}
	}
}
