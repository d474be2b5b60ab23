package load

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"cepheid.example/ceres/internal/verify/harness"
)

const (
	// MaxJobsInFlight keeps the driver's connections below the usual limit on open
	// files. An open loop counts each job beyond it as missed.
	MaxJobsInFlight = 10000
	// maxPacingSleep bounds how late an open loop notices its stop signal.
	maxPacingSleep = 100 * time.Millisecond
)

// Config describes a load.
type Config struct {
	// Rate is the jobs per second of an open loop with Poisson arrivals. If it is 0,
	// Concurrency clients each send the next job when the previous one has ended.
	Rate        float64
	Concurrency int
	Burst       Burst
	// ZipfExponent, in [0, 1), skews the choice of submitter; 0 is uniform.
	ZipfExponent float64
	Machine      Machine
	// SubmitterCount, unless it is 0, limits first attempts to that many nodes.
	SubmitterCount int
	Workload       Workload
	Mix            Mix
	// Timeout is how long after its intended send time a client gives up on a job.
	Timeout time.Duration
	// AttemptTimeout is how long a client waits on one node before it tries another.
	// The default is Timeout.
	AttemptTimeout time.Duration
	// RefusalRetryCount is how often a client resubmits after a 429 or 503, each time
	// after RefusalRetryDelay. The job counts as missed all the same.
	RefusalRetryCount int
	RefusalRetryDelay time.Duration
	// FollowsUp keeps reading each saved job that has timed out, as evidence for P4.
	FollowsUp bool
}

// Driver generates load on a changing set of endpoints.
type Driver struct {
	Recorder  *Recorder
	Generator *Generator
	Endpoints *harness.EndpointSet
}

// NewDriver returns a driver with a new recorder whose clock is 0 at origin.
func NewDriver(endpoints *harness.EndpointSet, origin time.Time) (*Driver, error) {
	generator, err := NewGenerator()
	if err != nil {
		return nil, err
	}
	return &Driver{Recorder: NewRecorder(origin), Generator: generator, Endpoints: endpoints}, nil
}

// Load is a running load.
type Load struct {
	driver  *Driver
	config  Config
	stopAt  atomic.Int64 // on the recorder's clock
	clients sync.WaitGroup

	mutex   sync.Mutex
	samples []Sample
}

// Start sends jobs until Load.Stop, or until stopAt on the recorder's clock. The
// end of ctx also aborts the jobs in flight.
func (d *Driver) Start(ctx context.Context, config Config, stopAt time.Duration) *Load {
	if config.AttemptTimeout == 0 {
		config.AttemptTimeout = config.Timeout
	}
	l := &Load{driver: d, config: config}
	l.stopAt.Store(int64(stopAt))
	if config.Rate > 0 {
		startTime := d.Recorder.Now() // A busy machine may start the goroutine after stopAt.
		l.clients.Go(func() { l.runOpenLoop(ctx, startTime) })
		return l
	}
	for range config.Concurrency {
		l.clients.Go(func() { l.runClosedLoop(ctx) })
	}
	return l
}

// Stop ends the arrival of jobs, and waits like Wait.
func (l *Load) Stop() Samples {
	l.stopAt.Store(math.MinInt64)
	return l.Wait()
}

// Wait returns one sample per job, once the load has stopped and every client has finished.
func (l *Load) Wait() Samples {
	l.clients.Wait()
	return l.samples
}

func (l *Load) shouldSend(ctx context.Context, sendTime time.Duration) bool {
	return int64(sendTime) < l.stopAt.Load() && ctx.Err() == nil
}

// runOpenLoop hands each job to an idle client goroutine, whose stack has already
// grown, and starts another only if none is idle.
func (l *Load) runOpenLoop(ctx context.Context, startTime time.Duration) {
	sendTimes := make(chan time.Duration)
	defer close(sendTimes)
	clientCount := 0
	for sendTime := startTime; l.shouldSend(ctx, sendTime); {
		if delay := sendTime - l.driver.Recorder.Now(); delay > 0 {
			time.Sleep(min(delay, maxPacingSleep))
			continue
		}
		select {
		case sendTimes <- sendTime:
		default:
			if clientCount == MaxJobsInFlight {
				l.addSample(Sample{Start: sendTime, End: sendTime, Node: -1, Result: ResultNotSent})
				break
			}
			clientCount++
			firstSendTime := sendTime
			l.clients.Go(func() {
				for sendTime, isOpen := firstSendTime, true; isOpen; sendTime, isOpen = <-sendTimes {
					l.runJob(ctx, sendTime)
				}
			})
		}
		sendTime += time.Duration(rand.ExpFloat64() / l.config.getRate(sendTime) * float64(time.Second))
	}
}

func (l *Load) runClosedLoop(ctx context.Context) {
	for l.shouldSend(ctx, l.driver.Recorder.Now()) {
		if l.runJob(ctx, l.driver.Recorder.Now()) != ResultCommitted {
			time.Sleep(reconnectDelay)
		}
	}
}

func (l *Load) addSample(sample Sample) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples = append(l.samples, sample)
}

// PickEndpoint returns a random endpoint, other than avoided if possible, or nil if there is none.
func (d *Driver) PickEndpoint(avoided *harness.Endpoint) *harness.Endpoint {
	endpoints := d.Endpoints.List()
	if len(endpoints) == 0 {
		return nil
	}
	index := rand.IntN(len(endpoints))
	if endpoints[index] == avoided {
		index = (index + 1) % len(endpoints)
	}
	return endpoints[index]
}
