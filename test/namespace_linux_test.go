package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"cepheid.example/ceres/client"
)

// namespace is a network namespace, named by the ID of the process that keeps it alive.
type namespace string

func createNamespace(t *testing.T) namespace {
	t.Helper()
	holder := exec.Command("sleep", "infinity")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if err := holder.Start(); err != nil {
		t.Skipf("cannot create a network namespace: %v", err)
	}
	t.Cleanup(func() { killProcess(holder) })
	return namespace(strconv.Itoa(holder.Process.Pid))
}

func killProcess(command *exec.Cmd) {
	_ = command.Process.Kill()
	_ = command.Wait() // reports the signal
}

func (n namespace) newCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.Command("nsenter", append([]string{"--net", "--target", string(n), program}, arguments...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// configure runs ip(8) commands in the namespace.
func (n namespace) configure(commands ...string) error {
	command := n.newCommand("ip", "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join(commands, "\n"))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%q: %w: %s", commands, err, output)
	}
	return nil
}

// fieldNetwork is a bridge with no route to anywhere else. Its devices run with default flags.
type fieldNetwork struct {
	t           *testing.T
	bridge      namespace
	invitePath  string
	deviceCount int
	portCount   int
}

type fieldDevice struct {
	namespace
	t             *testing.T
	dataDirectory string
	invitePath    string
	port          string // of eth0, on its bridge
	process       *exec.Cmd
}

func newFieldNetwork(t *testing.T) *fieldNetwork {
	t.Helper()
	t.Parallel()
	bridge := createNamespace(t)
	if err := bridge.configure("link add bridge0 up type bridge mcast_snooping 0", "link add probe0 type veth peer name probe1"); err != nil {
		t.Skipf("cannot create a bridge and a veth pair: %v", err)
	}
	return &fieldNetwork{t: t, bridge: bridge, invitePath: filepath.Join(t.TempDir(), "invite")}
}

// startDevice starts program as a node at 192.0.2.N, with no --peer.
func (n *fieldNetwork) startDevice(program string, environment ...string) *fieldDevice {
	n.t.Helper()
	d := n.connectDevice()
	d.startNode(program, nil, environment)
	return d
}

// connectDevice returns a device at 192.0.2.N whose node is not yet started. The first device creates the mesh.
func (n *fieldNetwork) connectDevice() *fieldDevice {
	n.t.Helper()
	return n.connectDeviceTo("bridge0", fmt.Sprint("192.0.2.", n.deviceCount+1))
}

func (n *fieldNetwork) connectDeviceTo(bridge, host string) *fieldDevice {
	t := n.t
	t.Helper()
	n.deviceCount++
	d := &fieldDevice{namespace: createNamespace(t), t: t, dataDirectory: t.TempDir(), invitePath: n.invitePath}
	d.port = n.attachInterface(d.namespace, 0, bridge, host)
	if n.deviceCount == 1 {
		requireNoError(t, os.WriteFile(n.invitePath, d.runCeres("init"), 0o600))
	}
	return d
}

// attachInterface gives target the interface eth0 or eth1 with the address host/24, and returns its port on bridge.
func (n *fieldNetwork) attachInterface(target namespace, index int, bridge, host string) (port string) {
	n.t.Helper()
	n.portCount++
	port, name := fmt.Sprint("port", n.portCount), fmt.Sprint("eth", index)
	// The high index lists it after the interfaces that a test adds. Linux honours it only if the port has one too.
	requireNoError(n.t, n.bridge.configure(fmt.Sprintf("link add %s index %d up master %s type veth peer name %s index %d netns %s",
		port, 1000+2*n.portCount, bridge, name, 200+index, target)))
	requireNoError(n.t, target.configure("link set lo up", "link set "+name+" up", "address add "+host+"/24 dev "+name))
	return port
}

func (d *fieldDevice) startNode(program string, flags, environment []string) {
	t := d.t
	t.Helper()
	var log bytes.Buffer
	d.process = d.newCommand(program, append([]string{"node", "--data-dir", d.dataDirectory, "--invite-file", d.invitePath, "--workers", "1"}, flags...)...)
	d.process.Env, d.process.Stderr, d.process.WaitDelay = append(os.Environ(), environment...), &log, time.Second
	requireNoError(t, d.process.Start())
	t.Cleanup(func() {
		killProcess(d.process)
		if t.Failed() {
			t.Logf("log of %s:\n%s", d.dataDirectory, &log)
		}
	})
}

func (n *fieldNetwork) startMesh(deviceCount int) []*fieldDevice {
	devices := make([]*fieldDevice, deviceCount)
	for index := range devices {
		devices[index] = n.startDevice(executable)
	}
	waitForMesh(n.t, "the start", devices)
	return devices
}

func (d *fieldDevice) runCeres(arguments ...string) []byte {
	d.t.Helper()
	var stderr bytes.Buffer
	command := d.newCommand(executable, append(slices.Clone(arguments), "--data-dir", d.dataDirectory)...)
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		d.t.Fatalf("ceres %q: %v: %s", arguments, err, &stderr)
	}
	return output
}

// getStatus returns the zero status while the node does not answer.
func (d *fieldDevice) getStatus() (status client.Status) {
	if output, err := d.newCommand(executable, "status", "--json", "--data-dir", d.dataDirectory).Output(); err == nil {
		requireNoError(d.t, json.Unmarshal(output, &status))
	}
	return status
}

func (d *fieldDevice) changeAddress(address string) {
	d.t.Helper()
	requireNoError(d.t, d.configure("address flush dev eth0", "address add "+address+"/24 dev eth0"))
}

func (d *fieldDevice) waitForListedAddress(address string) {
	d.t.Helper()
	waitUntil(d.t, "the view lists "+address, func() bool { return bytes.Contains(d.runCeres("peers"), []byte(address+":7420")) })
}

// waitForMesh waits until exactly devices are the members of one view, and then commits a job through each and reads it through the next.
func waitForMesh(t *testing.T, event string, devices []*fieldDevice) {
	t.Helper()
	start := time.Now()
	waitUntil(t, "all devices are ready after "+event, func() bool {
		epoch := devices[0].getStatus().Epoch
		return !slices.ContainsFunc(devices, func(d *fieldDevice) bool {
			status := d.getStatus()
			return !status.Ready || !status.HasMajority || status.MemberCount != len(devices) || status.Epoch != epoch
		})
	})
	t.Logf("%d devices are ready %v after %s", len(devices), time.Since(start).Round(100*time.Millisecond), event)
	for index, d := range devices {
		id := fmt.Sprint(event, "/", index)
		output := d.runCeres("run", "checksum", "--id", id, "--timeout", conditionTimeout.String())
		if read := devices[(index+1)%len(devices)].runCeres("get", id); len(output) == 0 || !bytes.Equal(read, output) {
			t.Fatalf("job %q has the outputs %q and %q", id, output, read)
		}
	}
}

func TestDevicesJoinByDiscoveryAndFollowAddressChanges(t *testing.T) {
	network := newFieldNetwork(t)
	devices := network.startMesh(3)
	deviceID, start := devices[2].getStatus().DeviceID, time.Now()
	devices[2].changeAddress("192.0.2.103")
	devices[0].waitForListedAddress("192.0.2.103")
	t.Logf("the view lists the new address after %v", time.Since(start).Round(100*time.Millisecond))
	devices = append(devices, network.startDevice(executable))
	waitForMesh(t, "one address change", devices)

	// A new router moves all devices to another subnet at once, so only discovery can reconnect them.
	start = time.Now()
	for index, d := range devices {
		d.changeAddress(fmt.Sprint("198.51.100.", index+1))
	}
	for index := range devices {
		devices[0].waitForListedAddress(fmt.Sprint("198.51.100.", index+1))
	}
	t.Logf("the view lists all new addresses after %v", time.Since(start).Round(100*time.Millisecond))
	waitForMesh(t, "a change of all addresses", devices)
	if actual := devices[2].getStatus().DeviceID; actual != deviceID {
		t.Errorf("device ID changed from %s to %s", deviceID, actual)
	}
}

func TestDeviceWakesAtAnotherAddress(t *testing.T) {
	devices := newFieldNetwork(t).startMesh(4)
	sleeper := devices[0]
	requireNoError(t, sleeper.process.Process.Signal(syscall.SIGSTOP))
	requireNoError(t, sleeper.configure("link set eth0 down"))
	waitForMesh(t, "one fell asleep", devices[1:])
	sleeper.changeAddress("192.0.2.101")
	requireNoError(t, sleeper.configure("link set eth0 up"))
	requireNoError(t, sleeper.process.Process.Signal(syscall.SIGCONT))
	waitForMesh(t, "it woke", devices)
	devices[1].waitForListedAddress("192.0.2.101")
	if listing := sleeper.runCeres("list"); bytes.Count(listing, []byte("committed")) != 4+3+4 {
		t.Errorf("the woken device lists:\n%s\nexpected 11 committed jobs", listing)
	}
}

// buildWithClockOffset builds a binary whose time.Now adds the hours in CLOCK_OFFSET to the wall
// clock. Linux has no namespace for the wall clock, and a static Go binary ignores LD_PRELOAD.
func buildWithClockOffset(t *testing.T) string {
	t.Helper()
	root, err := exec.Command("go", "env", "GOROOT").Output()
	requireNoError(t, err)
	sourcePath, directory := filepath.Join(strings.TrimSpace(string(root)), "src", "time", "time.go"), t.TempDir()
	source, err := os.ReadFile(sourcePath)
	requireNoError(t, err)
	const clockRead = "sec, nsec, mono := runtimeNow()"
	patched := strings.Replace(string(source), clockRead, clockRead+"; sec += clockOffset", 1)
	patched = strings.Replace(patched, "import (", `import ("syscall"`, 1) +
		`var clockOffset = func() int64 { text, _ := syscall.Getenv("CLOCK_OFFSET"); hours, _ := atoi(text); return int64(hours) * 3600 }()`
	patchedPath, overlayPath, program := filepath.Join(directory, "time.go"), filepath.Join(directory, "overlay.json"), filepath.Join(directory, "ceres")
	requireNoError(t, os.WriteFile(patchedPath, []byte(patched), 0o600))
	requireNoError(t, os.WriteFile(overlayPath, fmt.Appendf(nil, `{"Replace": {%q: %q}}`, sourcePath, patchedPath), 0o600))
	if output, err := exec.Command("go", "build", "-overlay", overlayPath, "-o", program, "../cmd/ceres").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return program
}

func TestDevicesWorkWithWrongWallClocks(t *testing.T) {
	if os.Getenv("CERES_TEST_WALL_CLOCK") == "" {
		t.Skip("set CERES_TEST_WALL_CLOCK=1; the test recompiles nearly every package")
	}
	network, program := newFieldNetwork(t), buildWithClockOffset(t)
	var devices []*fieldDevice
	for _, year := range []int{time.Now().Year(), 1970, 2099} {
		offset := time.Until(time.Date(year, time.June, 1, 0, 0, 0, 0, time.UTC))
		d := network.startDevice(program, fmt.Sprint("CLOCK_OFFSET=", int(offset.Hours())))
		devices = append(devices, d)
		waitForMesh(t, fmt.Sprint("a start in ", year), devices)
		var signIn client.SignIn
		requireNoError(t, json.Unmarshal(d.runCeres("web", "--json"), &signIn))
		if signIn.ExpiresAt.Year() != year {
			t.Fatalf("the node's clock reads %v; expected the year %d", signIn.ExpiresAt, year)
		}
	}
}
