package scheduler

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// byteCompilationTime gives 2 s for a Go program of 4 MB.
	byteCompilationTime = 500 * time.Nanosecond
	// minLargeProgramSize is the size from which a compilation is worth another worker.
	minLargeProgramSize = uint32(minRemoteGain / byteCompilationTime)
	// compileRequestCount is the number of other workers that compile a new program together with its uploader.
	compileRequestCount = 6
	maxListedPrograms   = 8
	// maxCompilations bounds Scheduler.compilations, and maxUploaders the callbacks of one.
	maxCompilations = 8
	maxUploaders    = 1024
)

// programList is the value of wire.Load.CompiledPrograms, most recently used first. Its elements are immutable.
type programList []uint32

func getProgramTag(program model.BlobRef) uint32 { return binary.BigEndian.Uint32(program.Digest[:]) }

// lacksProgram reports whether program is large and not listed.
func (l *programList) lacksProgram(program model.BlobRef) bool {
	return program.Size >= minLargeProgramSize && !slices.Contains(*l, getProgramTag(program))
}

func (l *programList) estimateCompilationTime(program model.BlobRef) time.Duration {
	if !l.lacksProgram(program) {
		return 0
	}
	return time.Duration(program.Size) * byteCompilationTime
}

func (l *programList) add(program model.BlobRef) {
	tag := getProgramTag(program)
	if program.Size < minLargeProgramSize || slices.Index(*l, tag) == 0 {
		return
	}
	updated := programList{tag}
	for _, other := range *l {
		if other != tag && len(updated) < maxListedPrograms {
			updated = append(updated, other)
		}
	}
	*l = updated
}

// estimateInstallationTime returns how long a worker needs to fetch and compile program.
func estimateInstallationTime(program model.BlobRef) time.Duration {
	return time.Duration(program.Size) * (machine.ByteTransferTime + byteCompilationTime)
}

// estimateProgramWait returns the time until the worker can run program. An overdue compilation is assumed to be as late again.
func (c *candidate) estimateProgramWait(program model.BlobRef, now time.Duration) time.Duration {
	switch {
	case !c.compiledPrograms.lacksProgram(program):
		return 0
	case c.pendingProgram == program.Digest:
		return min((c.compiledAt - now).Abs(), c.compiledPrograms.estimateCompilationTime(program))
	}
	return estimateInstallationTime(program)
}

// recordCompilation notes that the worker has been sent a job of program, or a request to compile it.
func (c *candidate) recordCompilation(program model.BlobRef, now time.Duration) {
	if c.compiledPrograms.lacksProgram(program) && c.pendingProgram != program.Digest {
		c.pendingProgram, c.compiledAt = program.Digest, now+c.compiledPrograms.estimateCompilationTime(program)
	}
}

// compilation is a program that this device compiles ahead of its jobs.
type compilation struct {
	program model.BlobRef
	// uploaders holds the pending callbacks of AddProgram.
	uploaders                []func()
	probeTimer, requestTimer machine.Timer
}

// AddProgram compiles a local program. If another worker proves to have compiled it first, it calls onCompiledElsewhere.
func (s *Scheduler) AddProgram(program model.BlobRef, onCompiledElsewhere func()) {
	c := s.findCompilation(program)
	if c == nil {
		c = s.addCompilation(program)
		if c == nil {
			return
		}
		s.env.Host.CompileProgram(program, func(err error) { s.finishCompilation(c, err) })
		s.env.StartTimer(&c.requestTimer, s.env.RoundTrip.GetTimeout(), func() { s.requestCompilations(c) })
	}
	if len(c.uploaders) < maxUploaders {
		c.uploaders = append(c.uploaders, onCompiledElsewhere)
	}
	s.searchCompiledProgram(c)
}

// RecordCompiledProgram notes that this device has compiled program before any job needed it.
func (s *Scheduler) RecordCompiledProgram(program model.BlobRef) {
	s.executor.compiledPrograms.add(program)
}

func (s *Scheduler) findCompilation(program model.BlobRef) *compilation {
	if index := slices.IndexFunc(s.compilations, func(c *compilation) bool { return c.program == program }); index >= 0 {
		return s.compilations[index]
	}
	return nil
}

// addCompilation returns nil if program needs none, or if there are maxCompilations.
func (s *Scheduler) addCompilation(program model.BlobRef) *compilation {
	if !s.executor.compiledPrograms.lacksProgram(program) || len(s.compilations) == maxCompilations {
		return nil
	}
	c := &compilation{program: program}
	s.compilations = append(s.compilations, c)
	return c
}

func (s *Scheduler) finishCompilation(c *compilation, err error) {
	c.probeTimer.Stop()
	c.requestTimer.Stop()
	s.compilations = slices.DeleteFunc(s.compilations, func(other *compilation) bool { return other == c })
	if err == nil {
		s.executor.compiledPrograms.add(c.program)
		s.env.Host.PreloadProgram(c.program)
	}
}

// searchCompiledProgram probes workers until one has compiled the program of c.
func (s *Scheduler) searchCompiledProgram(c *compilation) {
	for _, worker := range s.workers.candidates {
		s.notifyUploaders(worker.compiledPrograms)
	}
	if len(c.uploaders) == 0 {
		return
	}
	if s.env.HasMajority() {
		s.workers.probeWorkers(true)
	}
	s.env.AdvanceTimer(&c.probeTimer, probeInterval, func() { s.searchCompiledProgram(c) })
}

// notifyUploaders handles the list of another worker.
func (s *Scheduler) notifyUploaders(compiledPrograms programList) {
	for _, c := range s.compilations {
		if !compiledPrograms.lacksProgram(c.program) {
			for _, onCompiledElsewhere := range c.uploaders {
				s.env.Emit(onCompiledElsewhere)
			}
			c.uploaders = nil
		}
	}
}

// requestCompilations sends a program that no known worker has compiled to the nearest idle ones.
// Once a burst of its jobs has begun, their messages leave the uplink no room for it.
func (s *Scheduler) requestCompilations(c *compilation) {
	if len(c.uploaders) == 0 || s.env.IsCongested() {
		return
	}
	workers := slices.DeleteFunc(slices.Clone(s.workers.candidates), func(worker *candidate) bool {
		return !worker.isAccepting || worker.isBusyAt(s.env.Now()) || isSlow(worker.member)
	})
	slices.SortStableFunc(workers, func(left, right *candidate) int { return cmp.Compare(left.roundTrip, right.roundTrip) })
	var predecessors []model.DeviceID
	for _, worker := range workers[:min(len(workers), compileRequestCount)] {
		s.env.SendRedundantly(&worker.member.Peer, &wire.CompileRequest{Program: c.program, Predecessors: predecessors})
		worker.recordCompilation(c.program, s.env.Now())
		predecessors = append([]model.DeviceID{worker.member.Device}, predecessors...)
	}
}

func (s *Scheduler) handleCompileRequest(from *model.Peer, request *wire.CompileRequest) {
	if !s.executor.getLoad().IsAccepting || len(s.compilations) > 0 {
		return
	}
	c := s.addCompilation(request.Program)
	if c == nil {
		return
	}
	var sources []model.Peer
	for _, device := range request.Predecessors {
		if member := s.env.View.FindPresentMember(device); member != nil {
			sources = append(sources, member.Peer)
		}
	}
	s.env.Host.FetchBlobs([]model.BlobRef{c.program}, append(sources, *from), func(err error) {
		if err != nil {
			s.finishCompilation(c, err)
			return
		}
		s.env.Host.CompileProgram(c.program, func(err error) {
			s.finishCompilation(c, err)
			s.env.SendRedundantly(from, &wire.LoadReply{Load: s.executor.getLoad()})
		})
	})
}
