package sim

import (
	"cmp"
	"slices"

	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/verify/history"
)

// The functions of this file model a worker that computes wrongly, and check the rules O4 to O6.

// faultyWorker describes the one slot whose runs may be wrong.
type faultyWorker struct {
	// errorProbability is that of a wrong result, for each run until the faults stop.
	errorProbability float64
	// slot is set by the first run, unless a scenario has chosen it.
	slot *slot
	// devices holds the devices that have had a wrong result, and errorCount counts those results.
	devices    []model.DeviceID
	errorCount uint32
}

// firstWrongExitCode is above the exit codes of correct runs. Each wrong result has its own, as independent errors do.
const firstWrongExitCode = 1000

var verificationParameters = (&model.ParameterValues{NeedsVerification: true}).Encode()

// drawWorkerFaults sets the faulty worker, and how often results are checked.
func (w *swarm) drawWorkerFaults() {
	e, random := &w.executor, w.random
	w.tuning.SpotCheckShare = drawChoice(random, w.tuning.SpotCheckShare, w.tuning.SpotCheckShare, 0.3, 1)
	e.verificationProbability = drawChoice(random, 0, 0, 0, 0, 0, 0.3, 1)
	e.faulty.errorProbability = drawChoice(random, 0, 0, 0, 0, 0, 0.2, 1)
	if random.drawChance(0.15) {
		e.kinds = append(e.kinds, kindPlain, kindSelfChecking, drawChoice(random, kindSelfChecking, kindNearTimeLimit))
	}
}

// drawVerification makes payload ask for verification with the run's probability.
func (w *swarm) drawVerification(payload *model.Job) {
	e := &w.executor
	if e.verificationProbability > 0 && e.getKind(payload.Spec) != kindNearTimeLimit && w.random.drawChance(e.verificationProbability) {
		payload.Spec.Parameters = verificationParameters
	}
}

// drawWrongResult reports whether a run on p is wrong, and then returns an exit code that no other run has.
func (p *process) drawWrongResult() (exitCode uint32, isWrong bool) {
	s := p.simulation
	if f := &s.executor.faulty; f.errorProbability > 0 {
		p.runExclusively(func() {
			f.slot = cmp.Or(f.slot, p.device.slot)
			isWrong = f.slot == p.device.slot && !s.hasFaultsStopped && p.random.drawChance(f.errorProbability)
			if isWrong && !slices.Contains(f.devices, p.peer.Device) {
				f.devices = append(f.devices, p.peer.Device)
			}
			if isWrong {
				exitCode, f.errorCount = firstWrongExitCode+f.errorCount, f.errorCount+1
			}
		})
	}
	return exitCode, isWrong
}

// mayBeExcluded reports whether p may compute wrongly, or may be listed for having done so.
func (p *process) mayBeExcluded() bool {
	f := &p.simulation.executor.faulty
	return f.slot == p.device.slot && !p.simulation.hasFaultsStopped || slices.Contains(f.devices, p.peer.Device)
}

// fingerprintExpectedResult returns the result with which spec must commit. That is unknown if it depends on the
// worker's speed, or if a faulty worker may run it and neither a self-check nor a verification protects it.
func (s *simulation) fingerprintExpectedResult(spec model.Spec) history.Fingerprint {
	kind := s.executor.getKind(spec)
	if kind == kindNearTimeLimit || s.executor.faulty.errorProbability > 0 && kind != kindSelfChecking && !spec.Parameters.NeedsVerification() {
		return history.Fingerprint{}
	}
	return fingerprintResult(new(s.computeResult(spec)))
}

// checkWorker checks what fingerprintExpectedResult leaves open, and that a verified outcome names two devices (O6).
func (s *simulation) checkWorker(job *trackedJob, answer *model.Answer) {
	outcome, expected := answer.Outcome, s.computeResult(answer.Spec)
	isNearTimeLimit := s.executor.getKind(answer.Spec) == kindNearTimeLimit && outcome.Limit == model.LimitTime
	isExcused := isNearTimeLimit || slices.Contains(s.executor.faulty.devices, outcome.Worker)
	if !s.fingerprintExpectedResult(answer.Spec).IsKnown() && fingerprintResult(outcome) != fingerprintResult(&expected) && !isExcused {
		s.fail("wrong-result", "%s has a wrong result from the healthy worker %s", job.id, s.getDeviceName(outcome.Worker))
	}
	hasVerifier := outcome.Verifier != model.DeviceID{} && outcome.Verifier != outcome.Worker
	if answer.Spec.Parameters.NeedsVerification() != hasVerifier {
		s.fail("unverified-commit", "%s has the parameters %q and the verifier %v", job.id, answer.Spec.Parameters, outcome.Verifier)
	}
}

// checkFaultyWorkers checks that view lists only devices that have computed wrongly (O5).
func (p *process) checkFaultyWorkers(view *placement.View) {
	for _, worker := range view.Policy.FaultyWorkers {
		p.runExclusively(func() {
			if s := p.simulation; !slices.Contains(s.executor.faulty.devices, worker.Device) {
				s.fail("false-verdict", "view %d lists the healthy worker %s as faulty, for job %s", view.Epoch, s.getDeviceName(worker.Device), worker.JobID)
			}
		})
	}
}

// checkMayRun checks that p starts no run while its view lists it as faulty (O5).
func (p *process) checkMayRun() {
	if view := p.core.GetView(); view.Policy.IsFaultyWorker(p.peer.Device) {
		p.fail("faulty-worker-runs", "%s starts a run, but its view %d lists it as faulty", p.device.name, view.Epoch)
	}
}

// clearFaultyWorkers runs `ceres reinstate` for all listed workers, which may still be faulty.
func (w *swarm) clearFaultyWorkers() {
	if p := w.drawProcess(isJoined); p != nil && len(w.latestView.Policy.FaultyWorkers) > 0 {
		p.amend(membership.Amendment{RepairedWorkers: slices.Clone(w.executor.faulty.devices)})
	}
}
