package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strconv"
	"time"

	"github.com/alecthomas/kong"

	"cepheid.example/ceres/internal/verify/bench"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/load"
)

const (
	defaultBenchRate = 100
	maxBenchRate     = 1_000_000
	// siteLink has round trips of 5 ms inside a site and 80 ms between sites.
	siteLink = "delay=2.5ms,remote-delay=40ms"
	// driverGCPercent trades the driver's memory for CPU time that the mesh can use.
	driverGCPercent = 400
)

// headlineFlag supplies the flags of the headline load that the command line omits.
type headlineFlag bool

func (headlineFlag) BeforeResolve(parser *kong.Context) error {
	addPresets(parser, map[string]any{
		"nodes": "1000", "rate": "2000", "duration": "60s", "warmup": "10s", "input-size": "1KiB-16KiB",
		"zipf": "0.5", "emulate-link": "field", "churn": fmt.Sprint(harness.FieldChurnRate),
	})
	return nil
}

// mixedDayFlag does the same for the mixed day of docs/capacity.md.
type mixedDayFlag bool

func (mixedDayFlag) BeforeResolve(parser *kong.Context) error {
	addPresets(parser, map[string]any{
		"nodes": "1000", "workers": "2", "rate": "42", "duration": "5m", "warmup": "45s", "program": "mixed", "input-size": "1KiB-16KiB", "photo-share": "0.1",
		"zipf": "0.5", "churn": fmt.Sprint(harness.FieldChurnRate), "stable": "true", "stable-lifetime": "20",
	})
	return nil
}

func addPresets(parser *kong.Context, presets map[string]any) {
	parser.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		return presets[flag.Name], nil
	}))
}

// benchStartTime is written as Unix seconds or in RFC 3339.
type benchStartTime struct{ time time.Time }

func (t *benchStartTime) UnmarshalText(text []byte) error {
	if seconds, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		t.time = time.Unix(seconds, 0)
		return nil
	}
	return t.time.UnmarshalText(text)
}

type benchCommand struct {
	Headline headlineFlag `help:"The headline load: 1,000 nodes, field links, field churn, 2,000 jobs/s of 1 to 16 KiB for 60 s, Zipf 0.5. Other flags override it."`
	MixedDay mixedDayFlag `help:"The mixed day: 1,000 nodes, a quarter of them stable, field churn, 42 jobs/s of --program mixed for 5 minutes, 10% photos. Add the links and --history."`
	JSON     bool         `name:"json" help:"Print one JSON object, with a per-second timeline."`

	Rate           float64             `group:"Load" placeholder:"R" help:"Open loop: jobs per second, timed from their intended send time. Default: 100."`
	BurstRate      float64             `group:"Load" placeholder:"R" help:"Jobs per second during --burst-time, instead of --rate."`
	BurstTime      bench.DurationRange `group:"Load" placeholder:"START-END" help:"Period of --burst-rate, counted from the end of the warm-up, such as 20s-40s."`
	Concurrency    int                 `group:"Load" placeholder:"C" help:"Closed loop: number of clients."`
	Duration       time.Duration       `group:"Load" default:"10s" help:"Length of the measurement."`
	Warmup         time.Duration       `group:"Load" default:"2s" help:"Load before the measurement, checked but left out of the figures."`
	Timeout        time.Duration       `group:"Load" default:"10s" help:"Time after which a job counts as missed."`
	Program        string              `group:"Load" default:"checksum" enum:"checksum,tally,mixed" help:"Program of the jobs with --input-size: checksum on random bytes, tally on generated sheets that no day's sum counts, or mixed: tally, route, and triage for the photos."`
	InputSize      bench.SizeRange     `group:"Load" default:"1KiB" help:"Input size in bytes, KiB or MiB, or a uniform range such as 1KiB-16KiB."`
	LargeShare     float64             `group:"Load" placeholder:"SHARE" help:"Share of jobs, 0 to 1, with an input of --large-size."`
	LargeSize      bench.Size          `group:"Load" default:"7.9MiB" help:"Size of a large input."`
	ComputeTime    bench.DurationRange `group:"Load" placeholder:"MIN-MAX" help:"Send jobs that compute for this long, log-uniformly, such as 50ms-4s."`
	ComputeShare   float64             `group:"Load" default:"1" help:"Share of jobs that --compute-time applies to."`
	Zipf           float64             `group:"Load" placeholder:"EXPONENT" help:"Skew of the submitters, from 0 (uniform) to below 1."`
	Submitters     int                 `group:"Load" placeholder:"N" help:"Send first attempts through only N nodes. Default: all."`
	RefusalRetries int                 `group:"Load" placeholder:"N" help:"Resubmit at once, up to N times, after a 429 or 503. The job is a miss all the same."`
	ReadShare      bench.Share         `group:"Load" placeholder:"SHARE" help:"Share of clients, 0 to 1, that read their outcome again through another node."`
	Stream         bool                `group:"Load" help:"Send concurrent jobs through one job stream per node, as the Go client does. Default: one PUT per job."`
	Adversarial    bool                `group:"Load" help:"Add clients that race inputs under one ID or only read, and read every job back."`

	Nodes    int               `group:"Local mesh" default:"5" help:"Number of node processes."`
	Sites    int               `group:"Local mesh" placeholder:"N" help:"Spread the nodes over N sites, by default with round trips of 5 ms inside and 80 ms between them."`
	Backhaul float64           `group:"Local mesh" placeholder:"MBIT" help:"Mbit/s that each of the --sites may send to the others, through one tail-drop queue of 100 ms. Round trips are then 6 and 50 ms, with 1% loss between sites. Needs Linux and iproute2."`
	Camps    harness.CampKinds `group:"Local mesh" placeholder:"KIND,..." help:"Networks of the --sites, repeated: routed, satellite, nat, random-nat, forwarded, hotspots, isolated, no-udp, or mixed for all but satellite. Links are those of --backhaul. Needs Linux, iproute2 and nftables."`
	localMeshFlags

	Churn          float64       `group:"Faults" placeholder:"SHARE" help:"Share of the nodes killed, and started, each minute. Field churn is 0.1."`
	ChurnReturns   float64       `group:"Faults" default:"0.5" help:"Share of those starts that reuse a killed node's disk."`
	StableLifetime float64       `group:"Faults" default:"1" placeholder:"FACTOR" help:"How many times less often --churn kills a --stable node than another."`
	Unequal        bool          `group:"Faults" help:"Unequal devices: 15% of the nodes take 20 to 100 ms to sync, and every node stalls for 300 ms about once a minute."`
	Fault          bench.Fault   `group:"Faults" default:"none" enum:"none,kill,pause,leader,poller,relay,site" help:"Kill or pause one node that receives no requests, or kill the leader, a poller, the busiest relay or a site: ${enum}."`
	FaultAt        time.Duration `group:"Faults" default:"5s" help:"Time of --fault after the warm-up."`
	PauseDuration  time.Duration `group:"Faults" default:"8s" help:"Length of --fault=pause."`

	EndpointsFile string         `group:"Other machines" placeholder:"FILE" help:"Load a running mesh instead. Each line of FILE has an API address and its token."`
	Machine       load.Machine   `group:"Other machines" placeholder:"INDEX/COUNT" help:"Run only this machine's share of --nodes and --rate, counting from 0."`
	ListenHost    string         `group:"Other machines" placeholder:"HOST" help:"Address on which the local nodes accept mesh traffic, instead of loopback."`
	BasePort      int            `group:"Other machines" placeholder:"PORT" help:"Mesh port of the first local node. Each later one takes the next."`
	InviteFile    string         `group:"Other machines" placeholder:"FILE" help:"Join the local nodes to the mesh of this invite."`
	Peer          []string       `group:"Other machines" placeholder:"HOST:PORT" help:"A device of that mesh. Repeatable."`
	StartAt       benchStartTime `group:"Other machines" placeholder:"TIME" help:"Begin the warm-up at this time, in Unix seconds or RFC 3339."`
	Linger        time.Duration  `group:"Other machines" placeholder:"DURATION" help:"Keep the nodes up this long after the load, while other machines read back. Default: 30s with --invite-file."`
	Record        string         `group:"Other machines" placeholder:"FILE" help:"Write the history and the samples to FILE, for --merge."`

	photoFlags
	benchMergeFlags
}

// photoFlags are shared by the commands that generate load.
type photoFlags struct {
	PhotoShare       bench.Share         `group:"Photos" placeholder:"SHARE" help:"Share of jobs, 0 to 1, that are photos. They are timed apart from the others, and get 30 s more."`
	PhotoSize        bench.SizeRange     `group:"Photos" default:"1MiB-7.6MiB" help:"Size of a photo, or a uniform range."`
	PhotoComputeTime bench.DurationRange `group:"Photos" placeholder:"MIN-MAX" help:"Run time of a photo job, log-uniformly. Default: that of hashing it."`
}

func (f *photoFlags) buildPhotos() load.Photos {
	return load.Photos{
		Share: float64(f.PhotoShare), MinSize: int(f.PhotoSize.Min), MaxSize: int(f.PhotoSize.Max),
		MinComputeTime: f.PhotoComputeTime.Min, MaxComputeTime: f.PhotoComputeTime.Max,
	}
}

// defaultLinger covers the jobs still in flight and the read-back of every machine.
const defaultLinger = 30 * time.Second

func (c *benchCommand) Help() string {
	return `Exits 1 if an answer is wrong, a promise is violated or a node crashes. Misses only count in the figures.

Examples:
  ceres bench --nodes 5 --concurrency 256 --duration 15s --input-size 1024
  ceres bench --headline --data-dir /dev/shm --json
  ceres bench --merge machine1.recording machine2.recording`
}

// Validate is called by kong.
func (c *benchCommand) Validate() error {
	isShare := func(value float64) bool { return value >= 0 && value <= 1 }
	hasFault := c.Fault != bench.FaultNone
	for _, rule := range []struct {
		isSatisfied bool
		message     string
	}{
		{c.Rate == 0 || c.Concurrency == 0, "--rate and --concurrency exclude each other"},
		{c.Rate >= 0 && c.Rate <= maxBenchRate, fmt.Sprintf("--rate must be between 0 and %d", maxBenchRate)},
		{c.BurstRate >= 0 && c.BurstRate <= maxBenchRate, fmt.Sprintf("--burst-rate must be between 0 and %d", maxBenchRate)},
		{(c.BurstRate > 0) == (c.BurstTime.Max > 0), "--burst-rate and --burst-time need each other"},
		{c.BurstRate == 0 || c.Rate > 0 && c.BurstTime.Min < c.BurstTime.Max && c.BurstTime.Max <= c.Duration, "--burst-time needs --rate, and must be a period within --duration"},
		{c.Concurrency >= 0 && c.Concurrency <= load.MaxJobsInFlight, fmt.Sprintf("--concurrency must be between 0 and %d", load.MaxJobsInFlight)},
		{c.Duration > 0 && c.Timeout > 0 && c.Warmup >= 0, "--duration and --timeout must be positive, and --warmup not negative"},
		{c.Program == "checksum" || c.InputSize.Max <= load.MaxSheetSize, fmt.Sprintf("--program %s needs an --input-size of at most %d bytes", c.Program, load.MaxSheetSize)},
		{c.Program != "mixed" || c.LargeShare == 0 && c.ComputeTime.Max == 0 && c.PhotoComputeTime.Max == 0, "--program mixed excludes --large-share, --compute-time and --photo-compute-time"},
		{c.StableLifetime >= 1 && c.StableLifetime <= 1000, "--stable-lifetime must be between 1 and 1000"},
		{c.Zipf >= 0 && c.Zipf < 1, "--zipf must be at least 0 and below 1"},
		{isShare(c.LargeShare) && isShare(c.ComputeShare) && isShare(c.ChurnReturns), "--large-share, --compute-share and --churn-returns must be between 0 and 1"},
		{c.Churn >= 0 && c.Churn <= 10, "--churn must be between 0 and 10"},
		{c.EndpointsFile == "" || c.Churn == 0 && !hasFault && !c.Unequal && c.Sites == 0, "--churn, --unequal, --fault and --sites need a local mesh, not --endpoints-file"},
		{c.Backhaul == 0 || isValidBackhaul(c.Backhaul), errBackhaulRate.Error()},
		{c.Backhaul == 0 || c.Sites > 1 && c.InviteFile == "", "--backhaul needs 2 or more --sites, and no --invite-file"},
		{len(c.Camps) == 0 || c.Sites > 1 && c.Backhaul == 0 && c.InviteFile == "" && c.ListenHost == "", "--camps needs 2 or more --sites, and excludes --backhaul, --invite-file and --listen-host"},
		{!hasFault || c.Nodes > 1 && c.FaultAt < c.Duration, "--fault needs 2 or more nodes, and --fault-at below --duration"},
		{!c.Fault.HitsIdleNode() || c.Churn == 0, "--fault kill and pause exclude --churn"},
		{c.Fault != bench.FaultSite || c.Sites > 2 || c.InviteFile != "", "--fault site needs 3 or more --sites, or --invite-file"},
		{c.Machine.Count == 0 || c.Rate > 0 && c.Nodes%c.Machine.Count == 0, "--machine needs --rate, and a count that divides --nodes"},
		{(c.InviteFile == "") == (len(c.Peer) == 0), "--invite-file and --peer need each other"},
		{c.Merge == (len(c.Recordings) > 0), "--merge and recording arguments need each other"},
		{(c.Cut.Max > 0) == (len(c.MinorityRecording)+len(c.MinorityEndpoint) > 0), "--cut and a --minority flag need each other"},
	} {
		if !rule.isSatisfied {
			return errors.New(rule.message)
		}
	}
	return nil
}

func (c *benchCommand) Run(ctx context.Context, console *Console) error {
	debug.SetGCPercent(driverGCPercent)
	run := func() error {
		report, err := c.produceReport(ctx, console)
		return errors.Join(err, printRunReport(console, report, c.JSON))
	}
	if c.Backhaul > 0 || len(c.Camps) > 0 {
		return harness.RunIsolated(ctx, run)
	}
	return run()
}

var errBackhaulRate = errors.New("--backhaul must be between 0.1 and 10000")

func isValidBackhaul(megabitsPerSecond float64) bool {
	return megabitsPerSecond >= 0.1 && megabitsPerSecond <= 10000
}

func (c *benchCommand) produceReport(ctx context.Context, console *Console) (*bench.Report, error) {
	if c.Merge {
		return c.mergeRecordings()
	}
	if c.Machine.Count > 0 {
		c.Nodes /= c.Machine.Count
		share := c.Machine.ComputeShare(c.Nodes, c.Zipf)
		c.Rate, c.BurstRate = share*c.Rate, share*c.BurstRate
	}
	config := &bench.Config{
		Cluster: c.buildClusterConfig(),
		Churn:   harness.Churn{RatePerMinute: c.Churn, ReturnShare: c.ChurnReturns, StableLifetimeFactor: c.StableLifetime},
		Fault:   c.Fault, FaultTime: c.FaultAt, PauseDuration: c.PauseDuration,
		Load: c.buildLoadConfig(), Warmup: c.Warmup, Duration: c.Duration, ReadsAllBack: c.Adversarial, UsesStream: c.Stream,
		StartTime: c.StartAt.time, Linger: c.Linger, RecordingPath: c.Record, Progress: console.Stderr,
	}
	if c.Linger == 0 && c.InviteFile != "" {
		config.Linger = defaultLinger
	}
	if c.Program == "mixed" {
		jobs, err := load.NewBuiltinJobs(ctx, &config.Load.Workload.Photos, c.EndpointsFile != "" || c.InviteFile != "")
		if err != nil {
			return nil, err
		}
		config.Load.Workload.Builtin, config.Cluster.PrecompilesPrograms = jobs, true
	}
	if c.EndpointsFile != "" {
		file, err := os.Open(c.EndpointsFile)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		config.Endpoints, err = harness.ReadEndpoints(file)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", c.EndpointsFile, err)
		}
	}
	return bench.Run(ctx, config)
}

func (c *benchCommand) buildClusterConfig() harness.Config {
	defaultLink := ""
	if c.Backhaul > 0 || len(c.Camps) > 0 {
		defaultLink = harness.BackhaulLink
	} else if c.Sites > 1 {
		defaultLink = siteLink
	}
	config := c.buildConfig(c.Nodes, defaultLink)
	config.BackhaulRate, config.HasUnequalDevices, config.HasPrivateCaches = 1e6*c.Backhaul, c.Unequal, true
	config.Camps = c.Camps
	config.SiteCount, config.Host, config.BasePort, config.InviteFile, config.Peers = c.Sites, c.ListenHost, c.BasePort, c.InviteFile, c.Peer
	return config
}

func (c *benchCommand) buildLoadConfig() load.Config {
	config := load.Config{
		Rate: c.Rate, Concurrency: c.Concurrency, ZipfExponent: c.Zipf, Machine: c.Machine, SubmitterCount: c.Submitters,
		Timeout: c.Timeout, RefusalRetryCount: c.RefusalRetries,
		Burst: load.Burst{Rate: c.BurstRate, Start: c.Warmup + c.BurstTime.Min, End: c.Warmup + c.BurstTime.Max},
		Workload: load.Workload{
			MinInputSize: int(c.InputSize.Min), MaxInputSize: int(c.InputSize.Max), LargeShare: c.LargeShare, LargeInputSize: int(c.LargeSize),
			Photos: c.buildPhotos(), MinComputeTime: c.ComputeTime.Min, MaxComputeTime: c.ComputeTime.Max, RunsTally: c.Program == "tally",
		},
	}
	if c.Rate == 0 && c.Concurrency == 0 {
		config.Rate = defaultBenchRate
	}
	if c.ComputeTime.Max > 0 {
		config.Workload.ComputeShare = c.ComputeShare
	}
	if c.Adversarial {
		config.Mix = load.AdversarialMix
	}
	config.Mix.ReaderShare = float64(c.ReadShare)
	return config
}
