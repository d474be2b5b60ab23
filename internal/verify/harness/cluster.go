package harness

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/internal/protocol/model"
)

// maxParallelism bounds the nodes that are started, stopped or queried at once.
const maxParallelism = 32

const defaultGroupSize = 7

// Config describes a cluster. Only NodeCount is required.
type Config struct {
	NodeCount int
	// InitialNodeCount, unless it is 0, is how many of them Start starts.
	InitialNodeCount int
	// AttachedShare of the nodes, below 1, are attached devices.
	AttachedShare float64
	// Executable is the ceres binary. The default is the running one.
	Executable string
	// ParentDirectory receives the cluster's directory. The default is os.TempDir().
	ParentDirectory string
	// LogDirectory, if set, receives the nodes' logs and keeps them after a successful run too.
	LogDirectory string
	// GroupSize is that of a new mesh; 0 means 7.
	GroupSize int
	// Workers is each node's number of concurrent jobs; 0 means its share of the cores.
	Workers int
	// Link is the value of --emulate-link.
	Link string
	// HasUnequalDevices gives 15% of the nodes disks that take 20 to 100 ms to sync, and enables RunStalls.
	HasUnequalDevices bool
	// HasStableDevices makes a quarter of the initial nodes stable within 2 s.
	HasStableDevices bool
	// HasPrivateCaches makes each node compile programs itself, as a real device does. Otherwise they share one cache.
	HasPrivateCaches bool
	// PrecompilesPrograms lets every node compile the built-in programs in advance, as a device on a machine of its own does.
	// The initial nodes stand for devices that did so long ago: they share one cache, which Start fills.
	PrecompilesPrograms bool
	// SiteCount spreads the nodes over address ranges. Each node's range is added to
	// Link as "local", so that Link's remote-* keys apply between sites.
	SiteCount int
	// BackhaulRate, in bits per second, limits all that one site sends to the others. Unless it is 0, Start must run inside RunIsolated.
	BackhaulRate float64
	// Camps, which repeats, puts each site on a network of that kind. Unless it is empty, Start must run inside RunIsolated.
	Camps []CampKind
	// HasSingleContact starts the sites one after another, and gives each node only the oldest ready node as its contact.
	HasSingleContact bool
	// Host and BasePort replace the loopback addresses: node i listens on Host:BasePort+i.
	Host     string
	BasePort int
	// InviteFile and Peers make the nodes join an existing mesh instead of creating one.
	InviteFile string
	Peers      []string
	// NodeArguments and NodeEnvironment (NAME=VALUE) are added to those of each node.
	NodeArguments   []string
	NodeEnvironment []string
	// History is written to the initial nodes' stores. Start then waits until they are ready.
	History History
	// Seed selects the victims of faults.
	Seed uint64
}

// Cluster is a set of nodes. Its methods are safe for concurrent use.
type Cluster struct {
	config    Config
	directory string
	addresses addressPlan
	camps     *campNetwork // nil without Config.Camps
	endpoints EndpointSet
	watchers  sync.WaitGroup
	// historyJobs holds the numbers of the preloaded jobs, by shard.
	historyJobs [][]uint32

	// topologyMutex is held exclusively while a partition changes, and shared while a
	// process starts, so that every process gets the current drop filter.
	topologyMutex sync.RWMutex
	partition     *Partition

	mutex        sync.Mutex // guards the fields below
	random       *rand.Rand
	nodes        []*Node // by index
	retiredUsage Usage   // of the processes that have exited
	crashes      []error
	lifetimes    []*processLifetime
}

// Start creates a cluster and starts its nodes. It does not wait for them to join.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if config.NodeCount < 1 || config.NodeCount > MaxNodeCount {
		return nil, fmt.Errorf("node count is %d; expected 1 to %d", config.NodeCount, MaxNodeCount)
	}
	if history := config.History; history.OutcomesPerNode < 0 || history.ShardCount < 0 || history.ShardCount > model.ShardCount {
		return nil, fmt.Errorf("history has %d outcomes per node in %d shards; expected at least 0, in at most %d", history.OutcomesPerNode, history.ShardCount, model.ShardCount)
	} else if history.OutcomesPerNode > 0 && config.InviteFile != "" {
		return nil, errors.New("history can be preloaded only into a new mesh")
	}
	if isValid := config.AttachedShare >= 0 && config.AttachedShare < 1; !isValid {
		return nil, fmt.Errorf("attached share is %v; expected at least 0 and below 1", config.AttachedShare)
	}
	addresses, err := makeAddressPlan(&config)
	if err != nil {
		return nil, err
	}
	if config.BackhaulRate > 0 {
		err = addresses.createBackhauls(ctx, config.BackhaulRate)
		if err != nil {
			return nil, err
		}
	}
	var camps *campNetwork
	if len(config.Camps) > 0 {
		camps, err = createCampNetwork(ctx, config.Camps, addresses.siteCount)
		if err != nil {
			return nil, err
		}
	}
	if config.Executable == "" {
		config.Executable, err = os.Executable()
		if err != nil {
			return nil, err
		}
	}
	directory, err := os.MkdirTemp(config.ParentDirectory, "ceres-cluster-")
	if err != nil {
		return nil, fmt.Errorf("create the cluster's directory: %w", err)
	}
	c := &Cluster{config: config, directory: directory, addresses: addresses, camps: camps, random: rand.New(rand.NewPCG(config.Seed, 0))}
	if err := c.startInitialNodes(ctx); err != nil {
		return nil, c.Close(err)
	}
	return c, nil
}

func (c *Cluster) startInitialNodes(ctx context.Context) error {
	if err := os.MkdirAll(c.getLogDirectory(), 0o700); err != nil {
		return err
	}
	if c.config.PrecompilesPrograms {
		if err := c.fillSharedCache(ctx); err != nil {
			return err
		}
	}
	nodes, err := c.CreateNodes(cmp.Or(c.config.InitialNodeCount, c.config.NodeCount))
	if err != nil {
		return err
	}
	if c.config.InviteFile == "" {
		if err := c.createMesh(ctx, nodes[0]); err != nil {
			return err
		}
		if err := c.StartNode(ctx, nodes[0]); err != nil {
			return err
		}
		if err := c.WaitUntilReady(ctx); err != nil {
			return err
		}
		nodes = nodes[1:]
	}
	if c.config.HasSingleContact {
		slices.SortStableFunc(nodes, func(left, right *Node) int { return cmp.Compare(left.Site, right.Site) })
	}
	if err := c.StartNodes(ctx, nodes); err != nil || c.config.History.OutcomesPerNode == 0 {
		return err
	}
	return c.preloadHistory(ctx)
}

func (c *Cluster) createMesh(ctx context.Context, founder *Node) error {
	command := exec.CommandContext(ctx, c.config.Executable, "init", "--data-dir", founder.DataDirectory, "--group-size", strconv.Itoa(c.GetGroupSize()))
	var stderr bytes.Buffer
	command.Env, command.Stderr = c.buildEnvironment(), &stderr
	invite, err := command.Output()
	if err != nil {
		return fmt.Errorf("ceres init: %w: %s", err, bytes.TrimSpace(stderr.Bytes()))
	}
	return os.WriteFile(c.GetInviteFile(), invite, 0o600)
}

// buildEnvironment drops the caller's CERES_* variables, which describe another node.
func (c *Cluster) buildEnvironment() []string {
	inherited := slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "CERES_") })
	return slices.Concat(inherited, []string{"GOMAXPROCS=" + strconv.Itoa(c.getCoresPerNode())}, c.config.NodeEnvironment)
}

func (c *Cluster) getCoresPerNode() int {
	return (runtime.GOMAXPROCS(0) + c.config.NodeCount - 1) / c.config.NodeCount
}

// GetWorkersPerNode returns the number of jobs that each node runs at once.
func (c *Cluster) GetWorkersPerNode() int { return cmp.Or(c.config.Workers, c.getCoresPerNode()) }

// GetGroupSize returns the group size of a mesh that the cluster created.
func (c *Cluster) GetGroupSize() int { return cmp.Or(c.config.GroupSize, defaultGroupSize) }

// GetInviteFile returns the path of the file that holds the mesh's invite.
func (c *Cluster) GetInviteFile() string {
	return cmp.Or(c.config.InviteFile, filepath.Join(c.directory, "invite"))
}

func (c *Cluster) getLogDirectory() string {
	return cmp.Or(c.config.LogDirectory, filepath.Join(c.directory, "logs"))
}

// GetEndpoints returns the live set of the nodes that are running and have been ready.
func (c *Cluster) GetEndpoints() *EndpointSet { return &c.endpoints }

// CreateNodes adds count nodes with empty disks, without starting them.
func (c *Cluster) CreateNodes(count int) ([]*Node, error) {
	return c.createNodes(count, func(_, index int) bool { return c.isAttachedIndex(index) })
}

func (c *Cluster) createNodes(count int, isAttached func(offset, index int) bool) ([]*Node, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	firstIndex := len(c.nodes)
	if firstIndex+count > MaxNodeCount {
		return nil, fmt.Errorf("a cluster has addresses for %d nodes, dead ones included; %d were requested", MaxNodeCount, firstIndex+count)
	}
	for index := firstIndex; index < firstIndex+count; index++ {
		name := fmt.Sprintf("node%04d", index)
		c.nodes = append(c.nodes, &Node{
			Index:         index,
			Site:          c.addresses.getSite(index),
			IsAttached:    isAttached(index-firstIndex, index),
			Address:       c.addresses.getMeshAddress(index),
			DataDirectory: filepath.Join(c.directory, "data", name),
			LogPath:       filepath.Join(c.getLogDirectory(), name+".log"),
		})
	}
	return slices.Clone(c.nodes[firstIndex:]), nil
}

// ListNodes returns all nodes ever created, by index.
func (c *Cluster) ListNodes() []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

// ListRunningNodes returns the nodes that have a process, sorted by index.
func (c *Cluster) ListRunningNodes() []*Node {
	return slices.DeleteFunc(c.ListNodes(), func(node *Node) bool { return !node.IsRunning() })
}

// ShuffleNodes reorders nodes with the cluster's seeded generator, and returns them.
func (c *Cluster) ShuffleNodes(nodes []*Node) []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// PickNodes returns count random running nodes, or all if there are fewer.
func (c *Cluster) PickNodes(count int) []*Node {
	nodes := c.ShuffleNodes(c.ListRunningNodes())
	return nodes[:min(count, len(nodes))]
}

// GetCrashError describes the processes that exited by themselves, or returns nil.
func (c *Cluster) GetCrashError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.crashes) == 0 {
		return nil
	}
	return fmt.Errorf("%d node processes exited unexpectedly; the first: %w", len(c.crashes), c.crashes[0])
}

// Close kills all nodes and deletes their data. failure is the result of the run.
// If it is not nil or a node has crashed, the logs are kept, and the returned error
// adds their directory to the cause. No node may be started concurrently.
func (c *Cluster) Close(failure error) error {
	for _, node := range c.ListRunningNodes() {
		if process := node.process.Load(); process != nil {
			process.kill()
		}
	}
	c.watchers.Wait()
	crashErr := c.GetCrashError()
	if crashErr == nil && (failure == nil || errors.Is(failure, context.Canceled)) {
		return errors.Join(failure, os.RemoveAll(c.directory))
	}
	if !errors.Is(failure, ErrCrashed) {
		failure = errors.Join(failure, crashErr)
	}
	for _, name := range []string{"data", "cache", "tmp", "invite"} {
		failure = errors.Join(failure, os.RemoveAll(filepath.Join(c.directory, name)))
	}
	return fmt.Errorf("%w\nnode logs are in %s", failure, c.getLogDirectory())
}

// GetArtifactPath returns a path for a file that is kept whenever the logs are.
func (c *Cluster) GetArtifactPath(name string) string {
	return filepath.Join(c.getLogDirectory(), name)
}

// forEachNode calls action for all nodes in parallel, and returns the first error.
func forEachNode(nodes []*Node, action func(*Node) error) error {
	var group errgroup.Group
	group.SetLimit(maxParallelism)
	for _, node := range nodes {
		group.Go(func() error { return action(node) })
	}
	return group.Wait()
}
