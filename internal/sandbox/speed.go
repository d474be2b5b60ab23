package sandbox

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"time"

	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/programs"
)

const (
	speedFileName       = "speed"
	speedIterationCount = 1_000_000
	// The fastest of at least minSpeedRunCount runs counts.
	minSpeedRunCount = 3
)

// MeasureSpeed returns the speed score of this device: millions of iterations of
// the spin guest per second of CPU time, and at least 1. The first call for a
// cache directory measures it; later ones read it from there.
func (p *Pool) MeasureSpeed(ctx context.Context) (uint32, error) {
	path := filepath.Join(p.cache.directory, speedFileName)
	var score uint32
	if content, err := os.ReadFile(path); err == nil {
		if _, err := fmt.Sscan(string(content), &score); err == nil && bytes.Equal(content, encodeSpeed(score)) {
			return score, nil
		}
	}
	score, err := measureSpinSpeed(ctx, p.config)
	if err != nil {
		return 0, fmt.Errorf("measure the sandbox speed: %w", err)
	}
	// A failed or torn write only costs another measurement.
	_ = os.WriteFile(path, encodeSpeed(score), 0o600)
	return score, nil
}

func encodeSpeed(score uint32) []byte {
	return fmt.Appendf(nil, "%d %08x\n", score, crc32.ChecksumIEEE(fmt.Append(nil, score)))
}

// measureSpinSpeed uses a pool of its own, whose runs are not counted as executions.
func measureSpinSpeed(ctx context.Context, config Config) (uint32, error) {
	config.Workers = 1
	pool, err := NewPool(config)
	if err != nil {
		return 0, err
	}
	defer pool.Close()
	module, err := programs.Load("spin")
	if err != nil {
		return 0, err
	}
	request := Request{
		Program:     model.MakeBlobRef(module),
		ProgramPath: makeTemporaryPath(pool.cache.directory),
		Input:       programs.BuildSpinInput(speedIterationCount, 1),
	}
	defer os.Remove(request.ProgramPath)
	if err := os.WriteFile(request.ProgramPath, module, 0o600); err != nil {
		return 0, err
	}
	// Windows counts CPU time in ticks of 15.6 ms, so a short run can take "no" time.
	var totalTime time.Duration
	fastestTime := model.MaxCPUTime
	runCount := 0
	for ; runCount < minSpeedRunCount || fastestTime == 0 && totalTime < 100*time.Millisecond; runCount++ {
		result, err := pool.Run(ctx, request)
		if err != nil {
			return 0, err
		}
		if expected := programs.ComputeSpinOutput(speedIterationCount, 1); !bytes.Equal(result.Output, expected) {
			return 0, fmt.Errorf("the spin guest printed %q; expected %q", result.Output, expected)
		}
		totalTime, fastestTime = totalTime+result.CPUTime, min(fastestTime, result.CPUTime)
	}
	if fastestTime == 0 {
		fastestTime = totalTime / time.Duration(runCount)
	}
	return uint32(max(1, speedIterationCount*time.Microsecond/fastestTime)), nil
}
