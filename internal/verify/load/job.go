// Package load sends jobs to a mesh through its public client, and records every
// request and answer for the history checker.
package load

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/verify/history"
)

// maxSpinSpeedup bounds how much faster than nominal any machine runs the spin guest.
const maxSpinSpeedup = 2.5

// Job is a program and an input whose result is known in advance.
type Job struct {
	program        client.Program
	input          []byte
	spec           history.Fingerprint
	expectedResult history.Fingerprint
	minRunTime     time.Duration
	isPhoto        bool
}

// NewJob returns a job that must exit with code 0 and expectedOutput, which has at
// most client.MaxEmbeddedOutputSize bytes.
func NewJob(program client.Program, input, expectedOutput []byte) *Job {
	outcome := client.Outcome{Kind: client.KindResult, Output: expectedOutput, OutputSize: len(expectedOutput), OutputSHA256: formatSHA256(expectedOutput)}
	return &Job{
		program:        program,
		input:          input,
		spec:           fingerprintSpec(&client.Spec{Program: program.Digest, InputSHA256: formatSHA256(input), InputSize: len(input)}),
		expectedResult: fingerprintOutcome(&outcome).Result,
	}
}

func formatSHA256(data []byte) string {
	digest := sha256.Sum256(data)
	return hex.EncodeToString(digest[:])
}

func encodeNumber(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

func fingerprintSpec(spec *client.Spec) history.Fingerprint {
	return history.MakeFingerprint([]byte(spec.Program), []byte(spec.InputSHA256), encodeNumber(uint64(spec.InputSize)))
}

func fingerprintOutcome(outcome *client.Outcome) history.Outcome {
	result := history.MakeFingerprint([]byte(outcome.Kind), []byte(outcome.Limit), encodeNumber(uint64(outcome.ExitCode)),
		outcome.Output, encodeNumber(uint64(outcome.OutputSize)), []byte(outcome.OutputSHA256))
	whole := history.MakeFingerprint(result[:], []byte(outcome.Stderr), []byte(outcome.Worker), []byte(outcome.ExecutionID), encodeNumber(uint64(outcome.CPUMillis)))
	return history.Outcome{Whole: whole, Result: result}
}

// Workload is a distribution of jobs.
type Workload struct {
	// MinInputSize and MaxInputSize bound the uniform size of a checksum job's random input.
	MinInputSize, MaxInputSize int
	// RunsTally replaces those jobs by tally on sheets of that size, at most MaxSheetSize.
	RunsTally bool
	// Builtin, if set, makes all jobs, from the input sizes above and Photos.Share.
	Builtin *BuiltinJobs
	// LargeShare of the jobs have an input of LargeInputSize bytes instead.
	LargeShare     float64
	LargeInputSize int
	Photos         Photos
	// ComputeShare of the jobs run the spin guest instead, for a time that is
	// log-uniform between MinComputeTime and MaxComputeTime on a 3 GHz core.
	ComputeShare                   float64
	MinComputeTime, MaxComputeTime time.Duration
}

// Photos is the share of a workload with inputs of several megabytes. Their clients
// ask to be answered once the job is saved, and then read until it is committed.
type Photos struct {
	Share            float64
	MinSize, MaxSize int // uniform
	// MinComputeTime and MaxComputeTime bound a log-uniform run time. Without them, the guest hashes the input.
	MinComputeTime, MaxComputeTime time.Duration
}

// SmallJobs is the workload of the headline load.
var SmallJobs = Workload{MinInputSize: 1 << 10, MaxInputSize: 16 << 10}

// MakeComputeWorkload returns the workload in which every job computes for computeTime.
func MakeComputeWorkload(computeTime time.Duration) Workload {
	return Workload{ComputeShare: 1, MinComputeTime: computeTime, MaxComputeTime: computeTime}
}

// Generator makes jobs with the built-in guests. It is safe for concurrent use.
type Generator struct{ checksum, spin, tally client.Program }

// NewGenerator loads the guests.
func NewGenerator() (*Generator, error) {
	checksum, err := programs.Load("checksum")
	if err != nil {
		return nil, err
	}
	spin, err := programs.Load("spin")
	if err != nil {
		return nil, err
	}
	tally, err := loadProgramCopy("tally")
	if err != nil {
		return nil, err
	}
	return &Generator{checksum: client.NewProgram(checksum), spin: client.NewProgram(spin), tally: tally}, nil
}

// GenerateJob returns a job of workload with new data.
func (g *Generator) GenerateJob(workload *Workload) *Job {
	if workload.Builtin != nil {
		return workload.Builtin.generateJob(workload)
	}
	if rand.Float64() < workload.Photos.Share {
		return g.generatePhotoJob(&workload.Photos)
	}
	draw := rand.Float64()
	if draw < workload.ComputeShare {
		return g.GenerateComputeJob(drawLogUniform(workload.MinComputeTime, workload.MaxComputeTime))
	}
	size := workload.drawInputSize()
	if draw < workload.ComputeShare+workload.LargeShare {
		return g.generateChecksumJob(workload.LargeInputSize)
	}
	if workload.RunsTally {
		return g.generateSheetJob(size)
	}
	return g.generateChecksumJob(size)
}

func (w *Workload) drawInputSize() int {
	return w.MinInputSize + rand.IntN(w.MaxInputSize-w.MinInputSize+1)
}

func drawLogUniform(minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), rand.Float64()))
}

// padRandomly extends data with random bytes to at least size.
func padRandomly(data []byte, size int) []byte {
	size = max(size, len(data))
	data = slices.Grow(data, size+8-len(data))
	for len(data) < size {
		data = binary.LittleEndian.AppendUint64(data, rand.Uint64())
	}
	return data[:size]
}

func (g *Generator) generateChecksumJob(size int) *Job {
	input := padRandomly(nil, size)
	return NewJob(g.checksum, input, programs.ComputeChecksumOutput(input))
}

func (g *Generator) generatePhotoJob(photos *Photos) (job *Job) {
	size := photos.MinSize + rand.IntN(photos.MaxSize-photos.MinSize+1)
	if photos.MaxComputeTime == 0 {
		job = g.generateChecksumJob(size)
	} else {
		job = g.generateSpinJob(drawLogUniform(photos.MinComputeTime, photos.MaxComputeTime), size)
	}
	job.isPhoto = true
	return job
}

// GenerateComputeJob returns a job that computes for about computeTime.
func (g *Generator) GenerateComputeJob(computeTime time.Duration) *Job {
	return g.generateSpinJob(computeTime, 0)
}

// generateSpinJob pads the input to size; the guest ignores the padding.
func (g *Generator) generateSpinJob(computeTime time.Duration, size int) *Job {
	iterationCount, seed := uint64(computeTime.Seconds()*1000*programs.SpinIterationsPerMillisecond), rand.Uint64()
	job := NewJob(g.spin, padRandomly(programs.BuildSpinInput(iterationCount, seed), size), programs.ComputeSpinOutput(iterationCount, seed))
	job.minRunTime = time.Duration(float64(computeTime) / maxSpinSpeedup)
	return job
}
