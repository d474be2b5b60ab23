package sim

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// goProgram has the sizes and times of tally. Every other program compiles at once.
var goProgram = model.BlobRef{Digest: model.Digest{2}, Size: 4_000_000}

const (
	goProgramStreamSize      = 970_000
	goProgramCompilationTime = 2 * time.Second
	goProgramRunTime         = 3 * time.Millisecond
)

// getStreamSize returns the size of ref after compression.
func getStreamSize(ref model.BlobRef) int {
	if ref == goProgram {
		return goProgramStreamSize
	}
	return int(ref.Size)
}

// startCompilation returns the time until p has compiled program.
func (p *process) startCompilation(program model.BlobRef) time.Duration {
	if program != goProgram {
		return 0
	}
	if p.compiledAt == 0 {
		p.compiledAt = p.now + goProgramCompilationTime
	}
	return max(0, p.compiledAt-p.now)
}

func (p *process) CompileProgram(program model.BlobRef, done func(error)) {
	p.scheduleCallback(p.startCompilation(program), func() { done(nil) })
}

// uploadProgram models node.Node.PutProgram for goProgram. It calls done outside every step.
func (p *process) uploadProgram(done func()) {
	p.uploadWaiters = append(p.uploadWaiters, done)
	if len(p.uploadWaiters) > 1 {
		return
	}
	finishUpload := func() {
		for _, waiter := range p.uploadWaiters {
			p.simulation.schedule(time.Microsecond, waiter)
		}
		p.hasUploadedProgram, p.uploadWaiters = true, nil
	}
	p.scheduleCallback(time.Microsecond, func() {
		p.storeBlob(goProgram)
		p.core.AddProgram(goProgram, finishUpload)
		p.scheduleCallback(p.startCompilation(goProgram), finishUpload)
	})
}

func (s *simulation) getGoProgramLoad() loadProfile {
	s.executor.minRunTime, s.executor.maxRunTime = goProgramRunTime, goProgramRunTime
	return loadProfile{rate: s.options.JobRate, program: goProgram, minInputSize: 400, maxInputSize: 1000, retryDelay: time.Second}
}

func (s *simulation) noteCompilations() {
	compilationCount := 0
	for _, d := range s.listDevices() {
		if d.process != nil && d.process.compiledAt != 0 {
			compilationCount++
		}
	}
	s.addNote("%d devices have compiled the program", compilationCount)
}

// runColdJoin is the first case of T24.
func runColdJoin(s *simulation) {
	newCount, load := s.options.DeviceCount/2, s.getGoProgramLoad()
	s.formMesh(s.options.DeviceCount - newCount)
	for _, d := range s.listDevices() {
		d.process.uploadProgram(func() {})
	}
	s.runFor(2 * goProgramCompilationTime)
	s.startJoinStorm(newCount, s.options.Duration)
	// startLoad draws from the slots that exist when it is called.
	for delay := time.Duration(0); delay < s.options.Duration+10*time.Second; delay += time.Second {
		s.schedule(delay, func() { s.startLoad(load, time.Second) })
	}
	s.runMeasured(s.options.Duration)
	s.awaitReadiness("the last start", history.CommitTimeout)
	s.finishScenario()
	s.noteCompilations()
}

// runNewProgram is the second case of T24. Its latencies count from the start of the upload.
func runNewProgram(s *simulation) {
	load := s.getGoProgramLoad()
	s.formMesh(s.options.DeviceCount)
	submitter, startTime := s.drawProcess(isAnyProcess), s.now
	submitter.uploadProgram(func() {
		s.scheduleRepeatedly(load.rate, s.options.Duration, func() {
			c := s.createClient(&load, s.createJob(), submitter.device.slot)
			c.sampleIndex, c.startTime = len(s.statistics.samples), startTime
			s.statistics.samples = append(s.statistics.samples, sample{startTime: startTime, latency: never})
			c.sendRequest()
		})
	})
	s.runMeasured(clientTimeout)
	s.finishScenario()
	s.noteCompilations()
}
