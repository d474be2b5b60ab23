package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/imports/wasi_snapshot_preview1"
	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
)

// sceneCount is the number of images from which all photos are made.
const sceneCount = 8

// BuiltinJobs makes jobs of tally, route and triage. It is safe for concurrent use.
type BuiltinJobs struct {
	tally, route, triage client.Program
	photos               [sceneCount]photo
	closuresVersion      string // in the output of route
}

// NewBuiltinJobs encodes photos of evenly spaced sizes in the range of photos, and runs triage once on each
// for its scores. A mesh that may have real sheets or closures needs usesCopies: its sums then leave the jobs
// out, and its closures do not change their routes.
func NewBuiltinJobs(ctx context.Context, photos *Photos, usesCopies bool) (*BuiltinJobs, error) {
	tally, tallyErr := programs.Load("tally")
	route, routeErr := programs.Load("route")
	triage, triageErr := programs.Load("triage")
	err := errors.Join(tallyErr, routeErr, triageErr)
	if err != nil {
		return nil, err
	}
	jobs := &BuiltinJobs{tally: client.NewProgram(tally), route: client.NewProgram(route), triage: client.NewProgram(triage), closuresVersion: client.ClosuresNone}
	if usesCopies {
		jobs.tally, tallyErr = loadProgramCopy("tally")
		jobs.route, routeErr = loadProgramCopy("route")
		jobs.closuresVersion, err = "", errors.Join(tallyErr, routeErr)
	}
	if err != nil || photos.Share == 0 {
		return jobs, err
	}
	var encoders errgroup.Group
	for index := range jobs.photos {
		encoders.Go(func() (err error) {
			p := &jobs.photos[index]
			p.content = encodePhoto(photos.MinSize + (photos.MaxSize-photos.MinSize)*(2*index+1)/(2*sceneCount))
			p.output, err = runModule(ctx, triage, p.content)
			return err
		})
	}
	return jobs, encoders.Wait()
}

// loadProgramCopy returns a built-in program with an added custom section. Its digest then
// differs, so the mesh treats it as any user's program.
func loadProgramCopy(programName string) (client.Program, error) {
	const customSectionID, name = 0, "ceres-load"
	module, err := programs.Load(programName)
	module = append(module, customSectionID, byte(1+len(name)), byte(len(name)))
	return client.NewProgram(append(module, name...)), err
}

// runModule returns the stdout of a trusted module that exits with code 0.
func runModule(ctx context.Context, module, input []byte) ([]byte, error) {
	runtime := wazero.NewRuntime(ctx)
	defer runtime.Close(ctx)
	wasi_snapshot_preview1.MustInstantiate(ctx, runtime)
	var stdout, stderr bytes.Buffer
	_, err := runtime.InstantiateWithConfig(ctx, module, wazero.NewModuleConfig().WithArgs("job").WithStdin(bytes.NewReader(input)).WithStdout(&stdout).WithStderr(&stderr))
	if err != nil {
		return nil, fmt.Errorf("compute the expected output for an input of %d bytes: %w: %s", len(input), err, &stderr)
	}
	return stdout.Bytes(), nil
}

// generateJob returns a photo, or else a sheet or a road network with equal probability.
func (b *BuiltinJobs) generateJob(workload *Workload) *Job {
	if rand.Float64() < workload.Photos.Share {
		input, expectedOutput := b.photos[rand.IntN(sceneCount)].addRandomPosition()
		job := NewJob(b.triage, input, expectedOutput)
		job.isPhoto = true
		return job
	}
	if rand.IntN(2) == 0 {
		input, expectedOutput := generateRoads(workload.drawInputSize(), b.closuresVersion)
		return NewJob(b.route, input, expectedOutput)
	}
	input, expectedOutput := GenerateSheet(workload.drawInputSize())
	return NewJob(b.tally, input, expectedOutput)
}
