package node

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"cepheid.example/ceres/internal/node/admission"
	"cepheid.example/ceres/internal/node/atomicfile"
	"cepheid.example/ceres/internal/node/datadir"
	"cepheid.example/ceres/internal/node/reachability"
	"cepheid.example/ceres/internal/node/routing"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

// Counters are totals since the start of the process. Those of the transport
// and the store restart with a new device ID.
type Counters struct {
	Submissions         uint64
	Reads               uint64
	ProxiedRequests     uint64            // of attached devices
	Refusals            map[string]uint64 // of submissions and reads, by model.RefusalReason
	Executions          uint64            // sandbox runs started under a lease
	Reruns              map[string]uint64 // the other sandbox runs, by model.RerunPurpose
	ExecutionFailures   uint64            // runs in which the device failed, not the job
	MessagesSent        map[string]uint64 // by type
	MessageBytesSent    map[string]uint64
	MessagesReceived    uint64
	MalformedMessages   uint64
	DroppedMessages     uint64 // refused by the full event queue
	StoreSyncs          uint64
	StoreSyncTime       time.Duration
	ViewsInstalled      uint64
	DatagramsSent       uint64
	DatagramsReceived   uint64
	BytesSent           uint64
	BytesReceived       uint64
	RepairBytesReceived uint64 // of sync, handover and view snapshot messages
	BlobBytesSent       uint64
	BlobBytesReceived   uint64
	DatagramDrops       map[string]uint64 // by cause

	DatagramsSentByContent, BytesSentByContent map[string]uint64
}

type refusalCounters [model.RefusalReasonCount]atomic.Uint64

func (c *refusalCounters) makeMap() map[string]uint64 {
	values := map[string]uint64{}
	for reason := model.RefusalNone + 1; reason < model.RefusalReasonCount; reason++ {
		values[reason.String()] = c[reason].Load()
	}
	return values
}

type rerunCounters [model.RerunPurposeCount]atomic.Uint64

func (c *rerunCounters) makeMap() map[string]uint64 {
	values := map[string]uint64{}
	for purpose := range model.RerunPurposeCount {
		values[purpose.String()] = c[purpose].Load()
	}
	return values
}

type counters struct {
	reruns                                               rerunCounters
	refusals                                             refusalCounters
	submissions, reads, executions, executionFailures    atomic.Uint64
	sent                                                 messageCounters
	messagesReceived, malformedMessages, droppedMessages atomic.Uint64
	viewsInstalled, repairBytesReceived, proxiedRequests atomic.Uint64
}

// Status is the health of a device.
type Status struct {
	model.Status
	// IsAttached is the role. Such a device has a Proxy or else a JoinError, and of model.Status only the mesh's part.
	IsAttached bool
	// IsGuest is the result of Node.IsGuest.
	IsGuest    bool
	Proxy      *ProxyStatus
	DeviceName string
	Counters
	Address         string // advertised HOST:PORT
	Workers         int
	RunningJobs     int
	IsAcceptingJobs bool
	HasDiskSpace    bool
	FreeDiskBytes   int64 // available to new jobs
	Uptime          time.Duration
	UplinkRate      int64 // in bytes of blobs per second, or 0 until it is measured
	// JoinError says why a device that is not a member has failed to join so far.
	JoinError string
	// Paths is what probes have found, and LookupFailures has the errors of the Config.Peers that do not resolve.
	Paths          reachability.Report
	LookupFailures []string
	Routing        routing.Report
	ShutOutDevices []reachability.Applicant
	// Exclusion is the latest refusal by a peer's admission policy, or nil. It is not authenticated.
	Exclusion         error
	IsExclusionRecent bool
	// MergeStage is what this history awaits of another.
	MergeStage machine.MergeStage
	// RefusedAbandonedDevice is the address, if valid, of a recently refused device that is abandoned or of another history.
	RefusedAbandonedDevice netip.AddrPort
	// IncompatibleDevices have lately failed a handshake because they or this device need an upgrade.
	IncompatibleDevices []admission.IncompatibleDevice
	// ExecutorFailure is the latest error of a sandbox that fails repeatedly, or nil.
	ExecutorFailure error
	// BlobWriteFailure is why blobs cannot be written, or nil.
	BlobWriteFailure error
	Superseded       SupersededOutcomes
	// IsUnconfined means that the system restricts executors with neither Landlock nor seccomp.
	IsUnconfined bool
	// MissesRestores means that a restored backup of the data directory would count as current.
	MissesRestores bool
}

// GetStatus returns the device's health.
func (n *Node) GetStatus() Status {
	d := n.driver.Load()
	status, err := call(context.Background(), d, func(done func(Status)) {
		status := Status{Status: d.core.GetStatus(), MergeStage: d.core.GetMergeStage(), Counters: Counters{StoreSyncs: d.storage.GetSyncCount(), StoreSyncTime: d.storage.GetSyncTime()}}
		status.Paths, status.LookupFailures = d.paths.monitor.GetReport(), d.listLookupFailures()
		if !status.IsMember {
			status.JoinError = d.explainJoinFailure()
		}
		done(status)
	})
	if d.attachment != nil {
		status = d.attachment.getStatus()
	} else if err != nil {
		status.Device, status.JoinError = d.device.ID, context.Cause(d.context).Error()
	}
	status.DeviceName, status.Routing = n.config.Name, d.transport.GetRoutingReport()
	status.ShutOutDevices = d.listShutOutDevices(status.HasMajority)
	traffic, freeSize := d.transport.GetCounters(), d.disk.getFreeSize()
	status.Counters = Counters{
		Submissions:         n.counters.submissions.Load(),
		Reads:               n.counters.reads.Load(),
		ProxiedRequests:     n.counters.proxiedRequests.Load(),
		Refusals:            n.counters.refusals.makeMap(),
		Executions:          n.counters.executions.Load(),
		Reruns:              n.counters.reruns.makeMap(),
		ExecutionFailures:   n.counters.executionFailures.Load(),
		MessagesSent:        n.counters.sent.counts.makeMap(),
		MessageBytesSent:    n.counters.sent.sizes.makeMap(),
		MessagesReceived:    n.counters.messagesReceived.Load(),
		MalformedMessages:   n.counters.malformedMessages.Load(),
		DroppedMessages:     n.counters.droppedMessages.Load(),
		StoreSyncs:          status.StoreSyncs,
		StoreSyncTime:       status.StoreSyncTime,
		ViewsInstalled:      n.counters.viewsInstalled.Load(),
		DatagramsSent:       traffic.DatagramsSent,
		DatagramsReceived:   traffic.DatagramsReceived,
		BytesSent:           traffic.BytesSent,
		BytesReceived:       traffic.BytesReceived,
		RepairBytesReceived: n.counters.repairBytesReceived.Load(),
		DatagramDrops:       traffic.Drops,

		DatagramsSentByContent: traffic.DatagramsSentByContent,
		BytesSentByContent:     traffic.BytesSentByContent,
	}
	status.ExecutorFailure = d.executorFailures.getRepeatedFailure(d.getTime())
	status.BlobWriteFailure = d.blobs.GetWriteError()
	if d.sandbox != nil {
		confinement := d.sandbox.GetConfinement()
		status.Workers = n.config.Workers
		status.IsUnconfined = n.config.Workers > 0 && confinement != nil && !confinement.HasLandlock && !confinement.HasSeccomp
	}
	status.IsExclusionRecent, status.Exclusion = d.gate.HasRecentExclusion(recentExclusionAge), d.join.getExclusion()
	status.RefusedAbandonedDevice = d.gate.FindRejectedAbandonedDevice(recentExclusionAge)
	status.IncompatibleDevices = d.gate.ListIncompatibleDevices(recentExclusionAge)
	status.Superseded = listSupersededOutcomes(n.directory)
	status.MissesRestores = d.loaded.LacksFileIdentity
	status.BlobBytesSent, status.BlobBytesReceived = d.exchange.GetTraffic()
	status.UplinkRate = d.exchange.GetUplinkRate()
	status.Address, status.Uptime = d.getAddress(), d.getTime()
	status.RunningJobs, status.IsAcceptingJobs = int(d.runningCount.Load()), !n.isRejectingJobs.Load()
	status.HasDiskSpace, status.FreeDiskBytes = freeSize > 0, max(freeSize, 0)
	return status
}

// View is the installed membership view.
type View struct {
	Epoch     model.Epoch
	GroupSize int
	Members   []*model.Member // sorted by device ID; immutable
	Policy    model.Policy
	Missing   []model.MissingDevice // immutable
	Turnover
}

// GetView returns the installed view, whose epoch is 0 before the first one.
// An attached device has only the policy, without its lists of members; see ReadView.
func (n *Node) GetView() View {
	d := n.driver.Load()
	if d.attachment != nil {
		return View{Policy: *d.attachment.policy.Load()}
	}
	view := d.view.Load()
	if view == nil {
		return View{}
	}
	return View{Epoch: view.Epoch, GroupSize: view.GroupSize, Members: view.Members, Policy: view.Policy, Missing: view.Missing.Devices, Turnover: *d.turnover.Load()}
}

// SetAcceptingJobs sets whether this device runs jobs, also after a restart.
// A pause returns once the saved jobs that wait here have started or moved, within 20 s.
// After an error the setting holds for this process only.
func (n *Node) SetAcceptingJobs(isAccepting bool) error {
	n.pauseMutex.Lock()
	defer n.pauseMutex.Unlock()
	n.isRejectingJobs.Store(!isAccepting)
	err := n.storePause(!isAccepting)
	d := n.driver.Load()
	if d.attachment != nil {
		d.attachment.client.AnnounceChange()
	}
	// An error means that the driver has stopped. Its successor reads isRejectingJobs.
	_, _ = call(context.Background(), d, func(done func(struct{})) {
		if !isAccepting {
			d.core.Pause(func() { done(struct{}{}) })
			return
		}
		d.core.SetAcceptingJobs(true)
		done(struct{}{})
	})
	return err
}

func (n *Node) storePause(isPaused bool) error {
	if isPaused {
		return atomicfile.Write(n.directory.GetPath(datadir.PausedName), nil)
	}
	return errors.Join(os.RemoveAll(n.directory.GetPath(datadir.PausedName)), atomicfile.SyncDirectory(n.directory.Path))
}

// DropFilter simulates a partition in tests.
type DropFilter struct {
	Outgoing []string // IP:PORT mesh addresses to which nothing is sent
}

// SetDropFilter replaces the filter. The zero value drops nothing.
func (n *Node) SetDropFilter(filter DropFilter) error {
	destinations := make(map[netip.AddrPort]bool, len(filter.Outgoing))
	for _, text := range filter.Outgoing {
		destination, err := netip.ParseAddrPort(text)
		if err != nil {
			return fmt.Errorf("%w: destination is %q; expected IP:PORT", ErrInvalidConfig, text)
		}
		destinations[destination] = true
	}
	n.dropFilter.Store(&destinations)
	n.driver.Load().applyDropFilter()
	return nil
}

func (d *driver) applyDropFilter() {
	if filter := &d.node.dropFilter; filter.Load() != nil {
		d.transport.SetDropFilter(func(destination netip.AddrPort) bool { return (*filter.Load())[destination] })
	}
}
