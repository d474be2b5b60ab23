package sandbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	defaultMaxCacheSize = 256 << 20
	defaultIdleTimeout  = 20 * time.Second

	// maxCompileTime is the reference core's CPU time allowed for compiling or loading one program.
	maxCompileTime = 20 * time.Second
	stallTimeout   = 1750 * time.Millisecond
	// compileStallTimeout is longer because the compiler syncs its output to disk.
	compileStallTimeout = 15 * time.Second
)

// Config configures a Pool.
type Config struct {
	// Workers is the largest number of guests that run at once. With 0, Run fails.
	Workers int
	// CacheDirectory holds machine code. Processes of one user may share it.
	CacheDirectory string
	// InputDirectory holds every ProgramPath and InputPath. An executor can read its files by name, and cannot list them.
	InputDirectory string
	// OutputDirectory receives the outputs that are not inline. The default is in CacheDirectory.
	OutputDirectory string
	// MaxCacheSize bounds the cache in bytes. The default is 256 MiB.
	MaxCacheSize int64
	// IdleTimeout is how long an unused executor lives. The default is 20 s.
	IdleTimeout time.Duration
	// DeviceMemory, in bytes, sets the memory budget. The default is the RAM or the cgroup's limit.
	DeviceMemory int64
}

// Stats counts the work of a Pool.
type Stats struct {
	// Executions is the number of guests started.
	Executions uint64
	// Compilations is the number of programs that were not found in the cache.
	Compilations uint64
	// ExecutorStarts is the number of processes started.
	ExecutorStarts uint64
}

// Pool runs programs in executor processes, which it starts on demand. Its
// methods are safe for concurrent use.
type Pool struct {
	config         Config
	cache          diskCache
	executorConfig executorConfig
	runBudget      budget
	compileBudget  budget
	memory         *memoryBudget
	workerSlots    chan struct{}
	compilerSlots  chan struct{}
	ctx            context.Context // ends, with mutex held, when the pool closes
	cancel         context.CancelCauseFunc
	calls          sync.WaitGroup

	// measureSpeed is runSpeedExecutor, except in tests.
	measureSpeed func(context.Context) (uint32, error)
	latestSpeed  atomic.Uint32

	compilationCount, executorStartCount atomic.Uint64

	mutex         sync.Mutex
	executors     map[*executorProcess]int64 // the memory reservation of each; 0 while it is idle
	idleExecutors []*executorProcess         // longest idle first
	reaper        *time.Timer                // set while it is scheduled
	compilations  map[model.BlobRef]*compilation
	rejections    map[model.BlobRef]rejection
	preload       *preload // set while one is in progress
}

// NewPool creates the directories of config. It starts no process.
func NewPool(config Config) (*Pool, error) {
	if config.Workers < 0 || config.CacheDirectory == "" || config.InputDirectory == "" {
		return nil, fmt.Errorf("sandbox config has Workers %d, CacheDirectory %q and InputDirectory %q; expected at least 0 and two paths",
			config.Workers, config.CacheDirectory, config.InputDirectory)
	}
	if _, isExecutor := os.LookupEnv(executorVariable); isExecutor {
		// Otherwise each executor would start executors of its own.
		return nil, errors.New("this process is an executor: call sandbox.RunExecutorIfRequested first in main or TestMain")
	}
	cache := diskCache{filepath.Join(config.CacheDirectory, cacheFormat)}
	config.OutputDirectory = cmp.Or(config.OutputDirectory, filepath.Join(config.CacheDirectory, "outputs"))
	config.MaxCacheSize = cmp.Or(config.MaxCacheSize, defaultMaxCacheSize)
	config.IdleTimeout = cmp.Or(config.IdleTimeout, defaultIdleTimeout)
	if err := errors.Join(os.MkdirAll(cache.directory, 0o700), os.MkdirAll(config.OutputDirectory, 0o700)); err != nil {
		return nil, fmt.Errorf("create the sandbox directories: %w", err)
	}
	removeAbandonedFiles(config.OutputDirectory)
	for _, format := range formerCacheFormats {
		_ = os.RemoveAll(filepath.Join(config.CacheDirectory, format)) // affects only disk space
	}
	p := &Pool{
		config: config,
		cache:  cache,
		executorConfig: executorConfig{
			cacheDirectory: cache.directory, inputDirectory: config.InputDirectory, outputDirectory: config.OutputDirectory,
			memoryCap: maxExecutorMemory, makeCommand: makeExecutorCommand,
		},
		workerSlots:   make(chan struct{}, config.Workers),
		compilerSlots: make(chan struct{}, maxRunningCompilations),
		executors:     map[*executorProcess]int64{},
		compilations:  map[model.BlobRef]*compilation{},
		rejections:    map[model.BlobRef]rejection{},
	}
	p.memory = newMemoryBudget(cmp.Or(config.DeviceMemory, readDeviceMemory()), config.Workers, p.enforceMemoryBudget)
	p.executorConfig.memory = p.memory
	p.measureSpeed = p.runSpeedExecutor
	p.runBudget = budget{model.MaxCPUTime, stallTimeout, p.scaleCPUTime}
	p.compileBudget = budget{maxCompileTime, compileStallTimeout, p.scaleCPUTime}
	if isRaceDetectorEnabled {
		p.compileBudget.cpuTime *= 10
	}
	p.ctx, p.cancel = context.WithCancelCause(context.Background())
	return p, nil
}

// GetStats returns the counters of the pool.
func (p *Pool) GetStats() Stats {
	return Stats{p.executorConfig.executionCount.Load(), p.compilationCount.Load(), p.executorStartCount.Load()}
}

// Close kills all executors and waits for them. Calls in progress fail with ErrClosed.
func (p *Pool) Close() error {
	p.mutex.Lock()
	p.cancel(ErrClosed)
	for process := range p.executors {
		process.kill(ErrClosed)
	}
	if p.reaper != nil {
		p.reaper.Stop()
	}
	p.mutex.Unlock()
	p.calls.Wait()
	p.reapExecutors()
	p.memory.sampleTimer.Stop()
	return nil
}

func (p *Pool) startExecutor(role executorRole, reservation int64) (*executorProcess, error) {
	if p.ctx.Err() != nil {
		return nil, ErrClosed
	}
	process, err := startExecutor(&p.executorConfig, role)
	if err != nil {
		return nil, err
	}
	p.executorStartCount.Add(1)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.executors[process] = reservation
	p.memory.requestSample()
	if p.ctx.Err() != nil {
		process.kill(ErrClosed)
	}
	return process, nil
}

func (p *Pool) stopExecutor(process *executorProcess) {
	process.stop()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.executors, process)
}

// takeIdleExecutor returns nil if none is idle. It prefers one that has program
// loaded, and then the most recently used, so that surplus executors time out.
func (p *Pool) takeIdleExecutor(program model.BlobRef, reservation int64) *executorProcess {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idleExecutors) == 0 {
		return nil
	}
	chosenIndex := len(p.idleExecutors) - 1
	for index, process := range slices.Backward(p.idleExecutors) {
		if slices.Contains(process.programs, program) {
			chosenIndex = index
			break
		}
	}
	process := p.idleExecutors[chosenIndex]
	p.idleExecutors = slices.Delete(p.idleExecutors, chosenIndex, chosenIndex+1)
	p.executors[process] = reservation
	return process
}

func (p *Pool) releaseExecutor(process *executorProcess) {
	if process.hasExited || process.isKilled() {
		p.stopExecutor(process)
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	process.idleSince, p.executors[process] = time.Now(), 0
	p.idleExecutors = append(p.idleExecutors, process)
	p.scheduleReaperLocked()
}

func (p *Pool) scheduleReaperLocked() {
	if p.reaper == nil && len(p.idleExecutors) > 0 && p.ctx.Err() == nil {
		p.reaper = time.AfterFunc(p.config.IdleTimeout-time.Since(p.idleExecutors[0].idleSince), p.reapExecutors)
	}
}

// reapExecutors stops the executors that have timed out, or all idle ones once the pool is closed.
func (p *Pool) reapExecutors() {
	var expired []*executorProcess
	p.mutex.Lock()
	for len(p.idleExecutors) > 0 && (p.ctx.Err() != nil || time.Since(p.idleExecutors[0].idleSince) >= p.config.IdleTimeout) {
		expired = append(expired, p.idleExecutors[0])
		p.idleExecutors = slices.Delete(p.idleExecutors, 0, 1)
	}
	p.reaper = nil
	p.scheduleReaperLocked()
	p.mutex.Unlock()
	for _, process := range expired {
		p.stopExecutor(process)
	}
}
