// Package embedded runs a Ceres node inside another Go program. The ceres node
// command is a thin wrapper around it.
//
// Jobs run in subprocesses of the program's own executable, so its main function
// must call [RunExecutorIfRequested] before anything else. Each subprocess also
// runs the program's package initializers, without the environment variables,
// which can hold secrets. Initializers must therefore need no variable, allocate
// little, and start no goroutine that writes to stdout.
package embedded

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/api"
	"cepheid.example/ceres/internal/crew/guest"
	"cepheid.example/ceres/internal/crew/shared"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/node/sandbox"
	"cepheid.example/ceres/internal/outbox"
)

// DefaultAPIAddress is a free port on the loopback interface.
const DefaultAPIAddress = "127.0.0.1:0"

// Errors of [CreateMesh] and [Start], for errors.Is.
var (
	ErrInvalidConfig  = node.ErrInvalidConfig
	ErrMeshExists     = node.ErrMeshExists
	ErrInviteRequired = node.ErrInviteRequired
)

// ErrJoinRefused is the error of [Node.Close] if the mesh refused the invite on a first start.
var ErrJoinRefused = node.ErrJoinRefused

// Config holds the settings of a node. Only DataDirectory is required.
type Config struct {
	DataDirectory string
	// Invite is the text that CreateMesh returned. A device needs it on its first start.
	Invite string
	// Role is that of a new data directory, and must be empty or unchanged later. The default is [client.RoleMember].
	Role client.Role
	// ListenAddress is the HOST:PORT of mesh traffic. The default is port 7420 on all interfaces.
	ListenAddress string
	// AdvertiseAddress is the HOST:PORT that peers use, if it differs.
	AdvertiseAddress string
	// APIAddress is the HOST:PORT of the HTTP API. The default is DefaultAPIAddress.
	APIAddress string
	// WebAddress, if set, is a HOST:PORT that serves the web page and the API over HTTPS.
	WebAddress string
	// Name is shown beside the device ID, and recorded in the jobs that the device sends. It has at most 32 bytes.
	Name string
	// Site labels the device's camp. It is needed only where several camps share one address range.
	Site string
	// StableAge is the least time in the mesh after which the device holds more than the mean share of the jobs. The default is 30 minutes.
	StableAge time.Duration
	// Peers are the mesh addresses of existing devices.
	Peers []string
	// DisableDiscovery turns multicast off.
	DisableDiscovery bool
	// DisablePortMapping keeps a gateway behind a NAT from asking its router to forward a port.
	DisablePortMapping bool
	// Workers is the number of jobs that run at once. With 0 the device only stores and submits.
	Workers int
	// DiskBudget bounds the bytes of the stored jobs and programs, with the outbox but without damaged stores; 0 means the whole disk.
	DiskBudget int64
	// IsMoved keeps the device ID of a data directory that was moved. The
	// original must never run again.
	IsMoved bool
	// CompileCacheDirectory may be shared by the nodes of one machine.
	CompileCacheDirectory string
	// EmulateLink shapes outgoing mesh traffic, in the syntax of --emulate-link.
	EmulateLink string
	// MaxMemberCount replaces the 5,000 members beyond which this device tells a joiner without a Role to attach. It is for tests.
	MaxMemberCount int
	// EmulatesFaultyWorker flips one bit of each input of up to 32 KiB that the device runs. It is for tests.
	EmulatesFaultyWorker bool
	// AllowFaultInjection enables [client.Client.SetDropFilter].
	AllowFaultInjection bool
	// CPUProfilePath, if set, receives a CPU profile from Start until Close.
	CPUProfilePath string
	// Logger defaults to slog.Default(). The node waits for each call of its handler.
	Logger *slog.Logger
}

// RunExecutorIfRequested does not return in a sandbox subprocess, and returns at
// once in any other process.
func RunExecutorIfRequested() { sandbox.RunExecutorIfRequested() }

// CreateMesh creates a mesh whose first member is the device in dataDirectory,
// and returns the secret invite. groupSize is the number of devices that store
// each job; 0 means 7.
func CreateMesh(dataDirectory string, groupSize int) (invite string, err error) {
	return node.Init(dataDirectory, groupSize, "")
}

// Node is a running device with its outbox and HTTP API.
type Node struct {
	device *node.Node
	client *client.Client
	close  func() error
}

// Start returns once the API listens. The device joins the mesh in the
// background, and [client.Client.Run] retries until it has.
func Start(config Config) (*Node, error) {
	logger := cmp.Or(config.Logger, slog.Default())
	device, err := node.Start(node.Config{
		DataDirectory:         config.DataDirectory,
		Invite:                config.Invite,
		Role:                  node.Role(config.Role),
		ListenAddress:         config.ListenAddress,
		AdvertiseAddress:      config.AdvertiseAddress,
		Name:                  config.Name,
		Site:                  config.Site,
		StableAge:             config.StableAge,
		Peers:                 config.Peers,
		DisableDiscovery:      config.DisableDiscovery,
		DisablePortMapping:    config.DisablePortMapping,
		Workers:               config.Workers,
		EmulateLink:           config.EmulateLink,
		MaxMemberCount:        config.MaxMemberCount,
		EmulatesFaultyWorker:  config.EmulatesFaultyWorker,
		IsMoved:               config.IsMoved,
		DiskBudget:            config.DiskBudget,
		CompileCacheDirectory: config.CompileCacheDirectory,
		CPUProfilePath:        config.CPUProfilePath,
		Logger:                logger,
	})
	if err != nil {
		return nil, err
	}
	jobOutbox, err := outbox.Open(filepath.Join(config.DataDirectory, outbox.DirectoryName), device, logger)
	if err != nil {
		return nil, errors.Join(err, device.Close())
	}
	device.SetGuestPolicy(guest.NewPolicy(device, jobOutbox.GetSheetService()))
	server, err := api.Start(api.Config{
		DataDirectory: config.DataDirectory, ListenAddress: cmp.Or(config.APIAddress, DefaultAPIAddress),
		Device: device, Outbox: jobOutbox, Logger: logger, AllowFaultInjection: config.AllowFaultInjection, WebAddress: config.WebAddress,
	})
	if err != nil {
		return nil, errors.Join(err, device.Close())
	}
	device.AcceptStreams()
	apiClient, err := client.Open(config.DataDirectory)
	if err != nil {
		return nil, errors.Join(err, server.Close(), device.Close())
	}
	outboxContext, cancelOutbox := context.WithCancel(context.Background())
	var outboxGroup sync.WaitGroup
	outboxGroup.Go(func() { jobOutbox.Run(outboxContext) })
	outboxGroup.Go(func() { jobOutbox.GetSheetService().Run(outboxContext) })
	outboxGroup.Go(func() { shared.NewService(device).RunConversions(outboxContext) })

	return &Node{device: device, client: apiClient, close: sync.OnceValue(func() error {
		apiClient.Close()
		err := server.Close()
		cancelOutbox()
		outboxGroup.Wait()
		// Last, because the device holds the lock on the data directory.
		return errors.Join(err, device.Close())
	})}, nil
}

// GetClient returns a client of this node.
func (n *Node) GetClient() *client.Client { return n.client }

// Done is closed when the device has stopped, after Close or a fatal error.
func (n *Node) Done() <-chan struct{} { return n.device.Done() }

// Leave asks the mesh to remove this device, and returns once it has or after a
// few seconds. Call Close afterwards. The mesh may still need the data directory:
// for a device that will not return, first repeat [client.Client.LeaveMesh] until it succeeds.
func (n *Node) Leave(ctx context.Context) error { return n.device.Leave(ctx) }

// Close stops the node. Without Leave, the mesh treats that as a crash. It
// returns the fatal error that stopped the device earlier, if any.
func (n *Node) Close() error { return n.close() }
