package harness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"cepheid.example/ceres/client"
)

const (
	contactCount = 3
	// listenTimeout allows for 1,000 processes that start at once on a few cores.
	listenTimeout    = 2 * time.Minute
	shutdownTimeout  = 30 * time.Second
	requestTimeout   = 10 * time.Second
	minPollInterval  = 10 * time.Millisecond
	maxPollInterval  = 500 * time.Millisecond
	crashLogTailSize = 2048
)

// ErrCrashed marks the exit of a process that the harness did not stop.
var ErrCrashed = errors.New("exited unexpectedly")

// Node is a data directory and a mesh address, on which at most one process runs.
type Node struct {
	Index         int
	Site          int
	Address       string
	DataDirectory string
	LogPath       string
	// IsAttached starts the node as an attached device, which is no contact and no member.
	IsAttached bool
	// ExtraArguments follow Config.NodeArguments at each later start of this node.
	ExtraArguments []string

	process  atomic.Pointer[process]
	deviceID atomic.Pointer[string]
	// mayExit is set while an exit that the harness did not cause is no crash.
	mayExit atomic.Bool
}

// process is one run of "ceres node".
type process struct {
	command    *exec.Cmd
	startTime  time.Time
	lifetime   context.Context // ends once the process has been reaped
	endpoint   atomic.Pointer[Endpoint]
	isStopping atomic.Bool
	isPaused   atomic.Bool
	isReady    atomic.Bool
	// usage is the latest sample. It stands in for the totals of a killed process.
	usage atomic.Pointer[Usage]
}

func (n *Node) String() string { return "node " + strconv.Itoa(n.Index) }

// IsRunning reports whether the node has a process.
func (n *Node) IsRunning() bool { return n.process.Load() != nil }

// AllowExit sets whether the node's process may exit by itself without failing the run.
func (n *Node) AllowExit(isAllowed bool) { n.mayExit.Store(isAllowed) }

// GetProcessID returns the ID of the node's process, or 0.
func (n *Node) GetProcessID() int {
	if process := n.process.Load(); process != nil {
		return process.command.Process.Pid
	}
	return 0
}

// GetEndpoint returns the API of the node's process, or nil if it does not listen.
func (n *Node) GetEndpoint() *Endpoint {
	if process := n.process.Load(); process != nil {
		return process.endpoint.Load()
	}
	return nil
}

// GetDeviceID returns the device ID that the node last reported as ready, or "".
func (n *Node) GetDeviceID() string {
	if deviceID := n.deviceID.Load(); deviceID != nil {
		return *deviceID
	}
	return ""
}

// StartNodes starts nodes in parallel.
func (c *Cluster) StartNodes(ctx context.Context, nodes []*Node) error {
	return forEachNode(nodes, func(node *Node) error { return c.StartNode(ctx, node) })
}

// StartNode starts a process on the node's disk, and returns once its API listens
// and it has the drop filter of the current partition, or once a concurrent KillNodes has ended it.
func (c *Cluster) StartNode(ctx context.Context, node *Node) error {
	c.topologyMutex.RLock()
	defer c.topologyMutex.RUnlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	if c.partition != nil && node.Index >= c.partition.reservedCount {
		return fmt.Errorf("start %v: the drop filters cover only %d nodes", node, c.partition.reservedCount)
	}
	var host *namespace
	var err error
	if c.camps != nil {
		if host, err = c.camps.connectNode(ctx, node.Index); err != nil {
			return fmt.Errorf("connect %v: %w", node, err)
		}
	}
	process, err := c.spawnProcess(node, host)
	if err != nil {
		return fmt.Errorf("start %v: %w", node, err)
	}
	ctx, cancel := context.WithTimeout(ctx, listenTimeout)
	defer cancel()
	var nodeClient *client.Client
	err = pollUntil(ctx, func() bool {
		nodeClient, _ = client.Open(node.DataDirectory, withConnectionPoolInside(host))
		return nodeClient != nil || process.lifetime.Err() != nil
	})
	if err != nil {
		return fmt.Errorf("wait for the API of %v: %w", node, err)
	}
	if nodeClient == nil && process.isStopping.Load() {
		return nil
	}
	if nodeClient == nil {
		return describeCrash(node, process)
	}
	process.endpoint.Store(&Endpoint{NodeIndex: node.Index, Client: nodeClient})
	if c.partition != nil {
		if err := setDropFilter(ctx, node, c.partition.getDestinations(node)); err != nil {
			return err
		}
	}
	c.watchers.Go(func() { c.publishWhileReady(node, process) })
	return nil
}

func (c *Cluster) spawnProcess(node *Node, host *namespace) (*process, error) {
	if node.IsRunning() {
		return nil, errors.New("it is already running")
	}
	if err := os.RemoveAll(filepath.Join(node.DataDirectory, client.AddressFileName)); err != nil {
		return nil, err
	}
	log, err := os.OpenFile(node.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(c.config.Executable, c.buildArguments(node)...) //nolint:noctx // Close ends the process.
	command.Env, command.Stdout, command.Stderr = c.buildEnvironment(), log, log
	if c.config.PrecompilesPrograms {
		// Of the nodes that share a temporary directory, only one precompiles.
		directory := filepath.Join(c.directory, "tmp", strconv.Itoa(node.Index))
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return nil, err
		}
		command.Env = append(command.Env, "TMPDIR="+directory)
	}
	command.SysProcAttr = makeProcessAttributes()
	fmt.Fprintf(log, "%s harness: starting %s\n", time.Now().Format(time.RFC3339Nano), command)
	if err := host.runInside(command.Start); err != nil {
		return nil, err
	}
	lifetime, endLifetime := context.WithCancel(context.Background())
	started := &process{command: command, startTime: time.Now(), lifetime: lifetime}
	node.process.Store(started)
	c.watchers.Go(func() {
		defer endLifetime()
		c.reapProcess(node, started)
	})
	return started, nil
}

func (c *Cluster) buildArguments(node *Node) []string {
	arguments := []string{
		"node", "--data-dir", node.DataDirectory, "--invite-file", c.GetInviteFile(), "--fault-injection",
		"--workers", strconv.Itoa(c.GetWorkersPerNode()),
	}
	if !c.config.HasPrivateCaches || c.config.PrecompilesPrograms && c.isInitialNode(node) {
		arguments = append(arguments, "--compile-cache-dir", c.getSharedCacheDirectory())
	}
	if c.isStableNode(node) {
		arguments = append(arguments, "--stable-after", "1s")
	}
	link := c.config.Link
	if c.hasSlowDisk(node) {
		link += "," + slowDisk
	}
	if c.camps != nil {
		link = c.camps.adaptLink(link, node.Site)
	} else if c.addresses.siteCount > 1 {
		link += ",local=" + c.addresses.getSiteRange(node.Site)
	}
	if link != "" {
		arguments = append(arguments, "--emulate-link", strings.TrimPrefix(link, ","))
	}
	arguments = append(arguments, c.listNetworkArguments(node)...)
	if node.IsAttached {
		arguments = append(arguments, "--role", "attached")
	}
	return slices.Concat(arguments, c.config.NodeArguments, node.ExtraArguments)
}

func (c *Cluster) listNetworkArguments(node *Node) []string {
	if c.camps != nil {
		return c.camps.listNetworkArguments(node, c.ListRunningNodes())
	}
	arguments := []string{"--no-discovery", "--listen", node.Address, "--api", net.JoinHostPort(c.addresses.getLoopbackHost(node.Index), "0")}
	contacts := c.pickContacts(node)
	// The attached devices of all machines would otherwise start with the same member as their proxy.
	if !node.IsAttached || len(contacts) == 0 {
		contacts = slices.Concat(c.config.Peers, contacts)
	}
	for _, address := range contacts {
		arguments = append(arguments, "--peer", address)
	}
	return arguments
}

func (c *Cluster) isInitialNode(node *Node) bool {
	return node.Index < cmp.Or(c.config.InitialNodeCount, c.config.NodeCount)
}

func (c *Cluster) isStableNode(node *Node) bool {
	return c.config.HasStableDevices && c.isInitialNode(node) && node.Index/max(1, c.addresses.siteCount)%4 == 0
}

// pickContacts returns addresses of running nodes on node's side of the partition, ready ones first.
func (c *Cluster) pickContacts(node *Node) []string {
	var ready, joining []string
	candidates, count := c.PickNodes(MaxNodeCount), contactCount
	if c.config.HasSingleContact {
		candidates, count = c.ListRunningNodes(), 1
	} else if node.IsAttached { // Discovery would find the members of its site.
		candidates = append(slices.DeleteFunc(slices.Clone(candidates), func(other *Node) bool { return other.Site != node.Site }),
			slices.DeleteFunc(candidates, func(other *Node) bool { return other.Site == node.Site })...)
	}
	for _, other := range candidates {
		process := other.process.Load()
		switch {
		case process == nil || other.IsAttached || c.partition.IsMinority(other) != c.partition.IsMinority(node):
		case process.isReady.Load():
			ready = append(ready, other.Address)
		default:
			joining = append(joining, other.Address)
		}
	}
	return append(ready, joining...)[:min(count, len(ready)+len(joining))]
}

func (c *Cluster) reapProcess(node *Node, exited *process) {
	_ = exited.command.Wait() // describeCrash reports the exit status.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	node.process.Store(nil)
	if usage := exited.usage.Load(); usage != nil {
		c.retiredUsage.addTotals(usage)
	}
	if !exited.isStopping.Load() && !node.mayExit.Load() {
		c.crashes = append(c.crashes, describeCrash(node, exited))
	}
}

func describeCrash(node *Node, exited *process) error {
	log, _ := os.ReadFile(node.LogPath)
	start := max(len(log)-crashLogTailSize, 0)
	if panicIndex := strings.LastIndex(string(log), "\npanic: "); panicIndex >= 0 {
		start = panicIndex
	}
	return fmt.Errorf("%v %w (%v); from %s:\n%s", node, ErrCrashed, exited.command.ProcessState, node.LogPath, log[start:min(start+crashLogTailSize, len(log))])
}

// publishWhileReady keeps the process in the endpoint set from its first "ready" to its exit.
func (c *Cluster) publishWhileReady(node *Node, running *process) {
	endpoint := running.endpoint.Load()
	defer endpoint.Client.Close()
	recordedID := ""
	err := pollUntil(running.lifetime, func() bool {
		status, err := endpoint.Client.GetStatus(running.lifetime)
		if err == nil && status.DeviceID != recordedID {
			recordedID = status.DeviceID
			c.recordLifetime(node, running, recordedID)
		}
		if err != nil || !status.Ready {
			return false
		}
		node.deviceID.Store(&status.DeviceID)
		return true
	})
	if err != nil {
		return
	}
	c.endpoints.Add(endpoint)
	running.isReady.Store(true)
	<-running.lifetime.Done()
	c.endpoints.Remove(endpoint)
}

// kill also ends the executors, because a paused one would not notice that its node is gone.
func (p *process) kill() {
	p.isStopping.Store(true)
	executors := listChildren(p.command.Process.Pid)
	_ = p.command.Process.Kill() // It fails only if the process has exited.
	for _, executor := range executors {
		_ = executor.Kill()
		_ = executor.Release()
	}
}

// Kill ends the node's process with SIGKILL and waits for its exit.
func (n *Node) Kill() { KillNodes([]*Node{n}) }

// KillNodes kills nodes as nearly at once as possible, and waits for their exits. It
// first reads their counters, so that their executions are not lost.
func KillNodes(nodes []*Node) {
	var processes []*process
	sampleNodes(context.Background(), nodes, finalSampleTimeout)
	for _, node := range nodes {
		if process := node.process.Load(); process != nil {
			process.kill()
			processes = append(processes, process)
		}
	}
	for _, process := range processes {
		<-process.lifetime.Done()
	}
}

// Shutdown sends SIGTERM and requires a prompt exit with code 0.
func (n *Node) Shutdown() error {
	process := n.process.Load()
	if process == nil {
		return nil
	}
	process.sampleUsage(context.Background(), finalSampleTimeout)
	process.isStopping.Store(true)
	if err := process.command.Process.Signal(syscall.SIGTERM); err != nil {
		return fmt.Errorf("send SIGTERM to %v: %w", n, err)
	}
	select {
	case <-process.lifetime.Done():
	case <-time.After(shutdownTimeout):
		n.Kill()
		return fmt.Errorf("%v was still running %v after SIGTERM", n, shutdownTimeout)
	}
	if state := process.command.ProcessState; !state.Success() {
		return fmt.Errorf("%v ended with %v after SIGTERM; expected exit status 0", n, state)
	}
	return nil
}

// PauseTarget selects the processes of a node that Pause stops.
type PauseTarget uint8

// The values of PauseTarget.
const (
	PauseNode PauseTarget = 1 << iota
	PauseExecutors
	PauseBoth = PauseNode | PauseExecutors
)

func (t PauseTarget) String() string {
	return [...]string{"", "node", "executor", "node and executor"}[t]
}

// Pause stops the target processes for duration, or until ctx ends, and resumes them.
func (n *Node) Pause(ctx context.Context, target PauseTarget, duration time.Duration) error {
	process := n.process.Load()
	if process == nil {
		return fmt.Errorf("pause %v: it is not running", n)
	}
	var targets []*os.Process
	if target&PauseExecutors != 0 {
		targets = listChildren(process.command.Process.Pid)
		for _, executor := range targets {
			defer func() { _ = executor.Release() }()
		}
	}
	if target&PauseNode != 0 {
		targets = append(targets, process.command.Process)
		process.isPaused.Store(true)
		defer process.isPaused.Store(false)
	}
	if err := setSuspended(targets, true); err != nil {
		return fmt.Errorf("pause %v: %w", n, err)
	}
	return errors.Join(Sleep(ctx, duration), setSuspended(targets, false))
}

// Sleep waits for duration. It returns the error of ctx if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// pollUntil calls condition at growing intervals until it holds or ctx ends.
func pollUntil(ctx context.Context, condition func() bool) error {
	for interval := minPollInterval; !condition(); interval = min(interval*5/4, maxPollInterval) {
		if err := Sleep(ctx, interval); err != nil {
			return err
		}
	}
	return nil
}
