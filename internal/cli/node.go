package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/embedded"
	"cepheid.example/ceres/internal/version"
)

type nodeCommand struct {
	dataDirectoryFlag
	InviteFile      string        `env:"CERES_INVITE_FILE" type:"path" placeholder:"FILE" help:"The invite. Needed on the first start of a device or of a copied data directory, and harmless later."`
	Role            string        `env:"CERES_ROLE" placeholder:"ROLE" help:"member or attached; needed on the first start only. An attached device stores no jobs and does not count toward the majority, so it may be switched off at any time. The default is member, unless the invite admits only attached devices or the mesh has 5,000 members."`
	Listen          string        `env:"CERES_LISTEN" default:":${default_port}" help:"The UDP address of mesh traffic, as HOST:PORT. The same TCP port serves devices whose network blocks UDP."`
	Advertise       string        `env:"CERES_ADVERTISE" placeholder:"HOST:PORT" help:"The address that peers use, if it differs from --listen."`
	Peers           []string      `name:"peer" env:"CERES_PEER" placeholder:"HOST:PORT" help:"Any existing device; repeatable. Needed only without local discovery."`
	Name            string        `env:"CERES_NAME" placeholder:"NAME" help:"The device's name in peers and in the jobs that it sends; at most 32 bytes."`
	Site            string        `env:"CERES_SITE" placeholder:"NAME" help:"The device's camp. By default that is its subnet or, behind a NAT, its local network."`
	StableAfter     time.Duration `env:"CERES_STABLE_AFTER" placeholder:"DURATION" help:"After one to two times this long in the mesh, hold up to ten times the mean share of the jobs. The default is 30m."`
	NoDiscovery     bool          `env:"CERES_NO_DISCOVERY" help:"Send and receive no multicast."`
	NoPortMapping   bool          `env:"CERES_NO_PORT_MAPPING" help:"Behind a NAT, do not ask the router to forward a port, by NAT-PMP or UPnP."`
	API             string        `env:"CERES_API" default:"${default_api_address}" help:"The address of the API and web page over plain HTTP, as HOST:PORT. Port 0 is any free port."`
	Web             string        `env:"CERES_WEB" placeholder:"HOST:PORT" help:"Also serve the web page and API over HTTPS, for other devices."`
	Workers         uint16        `env:"CERES_WORKERS" default:"${cpu_count}" help:"Jobs that run at once, at most one per usable core. With 0 the device only stores and submits."`
	DiskBudget      uint32        `env:"CERES_DISK_BUDGET" placeholder:"MIB" help:"The largest size in MiB of the stored jobs and programs, with the outbox and any damaged stores. The default is the whole disk."`
	Moved           bool          `env:"CERES_MOVED" help:"Keep the device ID of a data directory that was moved here. The original must never run again."`
	CompileCacheDir string        `env:"CERES_COMPILE_CACHE_DIR" type:"path" placeholder:"DIR" help:"Where compiled programs are cached. Nodes on one machine may share it."`
	LogLevel        slog.Level    `env:"CERES_LOG_LEVEL" default:"info" help:"debug, info, warn or error."`
	LogFormat       string        `env:"CERES_LOG_FORMAT" default:"text" enum:"text,json" help:"text or json."`
	EmulateLink     string        `env:"CERES_EMULATE_LINK" placeholder:"SPEC" help:"For tests: shape all outgoing mesh traffic, for example delay=25ms,jitter=5ms,loss=1%,rate=20mbit."`
	FaultInjection  bool          `env:"CERES_FAULT_INJECTION" hidden:"" help:"For tests: serve the drop filter endpoint."`
	FaultyWorker    bool          `name:"emulate-faulty-worker" hidden:"" help:"For tests: flip one bit of each small input that this device runs."`
	MaxMembers      int           `hidden:"" help:"For tests: the number of members beyond which a joiner attaches."`
	CPUProfile      string        `env:"CERES_CPU_PROFILE" type:"path" hidden:"" help:"Write a CPU profile to this file."`
}

func (*nodeCommand) Help() string {
	return `The node logs to stderr, and goes on if that is blocked or closed. SIGTERM or Ctrl-C leaves the mesh gracefully.

Examples:

	ceres node                                    # the device that ran init, or any restart
	ceres node --invite-file invite.txt           # join on the same network
	ceres node --invite-file invite.txt --peer 10.0.4.17:7420
	ceres node --invite-file invite.txt --role attached   # a phone that is off at night
	ceres node --web :7421                        # let phones open the web page`
}

func (c *nodeCommand) Validate() error {
	if _, _, err := net.SplitHostPort(c.API); err != nil {
		return fmt.Errorf("--api is %q; expected HOST:PORT", c.API)
	}
	if _, _, err := net.SplitHostPort(c.Web); err != nil && c.Web != "" {
		return fmt.Errorf("--web is %q; expected HOST:PORT", c.Web)
	}
	return nil
}

func (c *nodeCommand) Run(ctx context.Context, console *Console) error {
	tuneRuntime()
	// A write to a closed stderr now fails instead of ending the process. Executors would inherit signal.Ignore.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	log := startLogQueue(console.Stderr, c.newLogger)
	defer log.close()
	logger := c.newLogger(log)
	logger.Info("starting", "version", version.Get())
	running, err := c.startNode(logger)
	if err != nil {
		return err
	}
	logger.Info("API listening", "url", running.GetClient().GetBaseURL(), "data_directory", c.DataDirectory)
	select {
	case <-running.Done():
	case <-ctx.Done():
		logger.Info("leaving the mesh")
		if err := running.Leave(context.WithoutCancel(ctx)); err != nil {
			logger.Warn("the mesh did not confirm the departure", "error", err)
		}
	}
	err = running.Close()
	if errors.Is(err, embedded.ErrJoinRefused) {
		return newUsageError("%v", err)
	}
	return err
}

func (c *nodeCommand) newLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	if c.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(jsonLineWriter{output}, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

func (c *nodeCommand) startNode(logger *slog.Logger) (*embedded.Node, error) {
	// An unreadable invite matters only if the device turns out to need one: a
	// service keeps the flag after the operator has deleted the secret.
	var invite string
	var inviteErr error
	if c.InviteFile != "" {
		invite, inviteErr = readSecretFile(c.InviteFile)
	}
	running, err := embedded.Start(embedded.Config{
		DataDirectory:         c.DataDirectory,
		Invite:                invite,
		Role:                  client.Role(c.Role),
		ListenAddress:         c.Listen,
		AdvertiseAddress:      c.Advertise,
		APIAddress:            c.API,
		WebAddress:            c.Web,
		Name:                  c.Name,
		Site:                  c.Site,
		StableAge:             c.StableAfter,
		Peers:                 c.Peers,
		DisableDiscovery:      c.NoDiscovery,
		DisablePortMapping:    c.NoPortMapping,
		Workers:               int(c.Workers),
		DiskBudget:            int64(c.DiskBudget) << 20,
		IsMoved:               c.Moved,
		CompileCacheDirectory: c.CompileCacheDir,
		EmulateLink:           c.EmulateLink,
		MaxMemberCount:        c.MaxMembers,
		EmulatesFaultyWorker:  c.FaultyWorker,
		AllowFaultInjection:   c.FaultInjection || c.EmulateLink != "",
		CPUProfilePath:        c.CPUProfile,
		Logger:                logger,
	})
	switch {
	case errors.Is(err, embedded.ErrInviteRequired) && inviteErr != nil:
		return nil, newUsageError("%v: %v", err, inviteErr)
	case errors.Is(err, embedded.ErrInviteRequired):
		return nil, newUsageError("%v; pass a nonempty --invite-file, or create a mesh with `ceres init`", err)
	case errors.Is(err, embedded.ErrInvalidConfig):
		return nil, newUsageError("%v", err)
	}
	return running, err
}
