package discovery

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/model"
)

// The test binary runs itself in a new network namespace, once for each device.
const (
	roleVariable = "CERES_DISCOVERY_TEST_ROLE"
	testTimeout  = 30 * time.Second
)

// TestMain serves as a device when roleVariable is "MESH STATE LISTEN_ADDRESS".
// The device prints each contact, and runs until its standard input ends.
func TestMain(m *testing.M) {
	role := os.Getenv(roleVariable)
	if role == "" {
		os.Exit(m.Run())
	}
	if err := runDevice(role); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runDevice(role string) error {
	var mesh identity.MeshID
	var state State
	var address string
	if _, err := fmt.Sscan(role, &mesh[0], &state, &address); err != nil {
		return err
	}
	input := bufio.NewReader(os.Stdin)
	if _, err := input.ReadString('\n'); err != nil {
		return err
	}
	service, err := Start(Config{
		Mesh:          mesh,
		Device:        model.DeriveDeviceID(model.PublicKey{}, uint64(os.Getpid())),
		ListenAddress: netip.MustParseAddrPort(address),
		OnFound:       func(contact model.Peer) { fmt.Println(contact.Address) },
	})
	if err != nil {
		return err
	}
	service.SetState(state)
	_, err = io.Copy(io.Discard, input)
	return errors.Join(err, service.Close())
}

// testLink is a bridge in a network namespace that has no other interface.
type testLink struct {
	t           *testing.T
	bridge      *testDevice
	deviceCount int
}

type testDevice struct {
	t        *testing.T
	pid      int
	input    io.Writer
	contacts chan string
}

// startNamespace starts a process in a new network namespace. It waits for a line before it opens any socket.
func startNamespace(t *testing.T, role string) *testDevice {
	t.Helper()
	command := exec.Command(os.Args[0])
	command.Env = append(os.Environ(), roleVariable+"="+role)
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		t.Fatal(err)
	}
	if err := command.Start(); err != nil {
		t.Skipf("cannot create a network namespace: %v", err)
	}
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait() // reports the signal
	})
	device := &testDevice{t: t, pid: command.Process.Pid, input: input, contacts: make(chan string, 1024)}
	go func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			device.contacts <- lines.Text()
		}
	}()
	return device
}

// configure runs ip(8) commands in the device's namespace.
func (d *testDevice) configure(commands ...string) error {
	command := exec.Command("nsenter", "--net", "--target", fmt.Sprint(d.pid), "ip", "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join(commands, "\n"))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%q: %w: %s", commands, err, output)
	}
	return nil
}

func newTestLink(t *testing.T) *testLink {
	t.Parallel()
	bridge := startNamespace(t, "0 0 127.0.0.1:1")
	if err := bridge.configure("link add bridge0 up type bridge mcast_snooping 0", "link add probe0 type veth peer name probe1"); err != nil {
		t.Skipf("cannot create a bridge and a veth pair: %v", err)
	}
	return &testLink{t: t, bridge: bridge}
}

// startDevice connects a device to the bridge. An empty prefix leaves it without an address.
func (l *testLink) startDevice(mesh byte, state State, prefix, listenAddress string) *testDevice {
	l.t.Helper()
	device := startNamespace(l.t, fmt.Sprint(mesh, " ", state, " ", listenAddress))
	l.deviceCount++
	err := errors.Join(
		l.bridge.configure(fmt.Sprintf("link add port%d up master bridge0 type veth peer name eth0 netns %d", l.deviceCount, device.pid)),
		device.configure("link set eth0 up"),
	)
	if err == nil && prefix != "" {
		err = device.configure("address add " + prefix + " dev eth0")
	}
	if err == nil {
		_, err = fmt.Fprintln(device.input)
	}
	if err != nil {
		l.t.Fatal(err)
	}
	return device
}

// waitForContact fails on any contact other than expected and allowed.
func (d *testDevice) waitForContact(expected string, allowed ...string) {
	d.t.Helper()
	for timeout := time.After(testTimeout); ; {
		select {
		case contact := <-d.contacts:
			if contact == expected {
				return
			}
			if !slices.Contains(allowed, contact) {
				d.t.Fatalf("found %s, expected %s", contact, expected)
			}
		case <-timeout:
			d.t.Fatalf("%s was not found within %v", expected, testTimeout)
		}
	}
}

func TestJoinerFindsOnlyItsOwnMesh(t *testing.T) {
	link := newTestLink(t)
	link.startDevice(2, Connected, "192.0.2.1/24", "0.0.0.0:7001")
	link.startDevice(2, Searching, "192.0.2.2/24", "0.0.0.0:7002")
	link.startDevice(1, Connected, "192.0.2.3/24", "127.0.0.1:7003")
	link.startDevice(1, Searching, "198.51.100.4/24", "0.0.0.0:7004")
	link.startDevice(1, Joining, "192.0.2.5/24", "0.0.0.0:7005")
	link.startDevice(1, Connected, "192.0.2.6/24", "192.0.2.6:7006")
	joiner := link.startDevice(1, Joining, "192.0.2.7/24", "[::]:7007")
	// A second answer leaves time for every other device to have been heard.
	joiner.waitForContact("192.0.2.6:7006")
	joiner.waitForContact("192.0.2.6:7006")
}

func TestSearchingDevicesFindEachOtherAfterAddressChange(t *testing.T) {
	link := newTestLink(t)
	first := link.startDevice(1, Searching, "192.0.2.1/24", "0.0.0.0:7001")
	second := link.startDevice(1, Searching, "", "0.0.0.0:7002")
	if err := second.configure("address add 192.0.2.2/24 dev eth0"); err != nil {
		t.Fatal(err)
	}
	first.waitForContact("192.0.2.2:7002")
	second.waitForContact("192.0.2.1:7001")
	if err := second.configure("address flush dev eth0", "address add 192.0.2.22/24 dev eth0"); err != nil {
		t.Fatal(err)
	}
	first.waitForContact("192.0.2.22:7002", "192.0.2.2:7002")
}

func TestDeviceIsFoundOnItsSecondSubnet(t *testing.T) {
	link := newTestLink(t)
	member := link.startDevice(1, Searching, "198.51.100.1/24", "192.0.2.1:7001")
	if err := member.configure("address add 192.0.2.1/24 dev eth0"); err != nil {
		t.Fatal(err)
	}
	link.startDevice(1, Joining, "192.0.2.2/24", "0.0.0.0:7002").waitForContact("192.0.2.1:7001")
}

// Linux limits the memberships of a socket, to 20 by default, and counts those of deleted interfaces.
func TestDeletedInterfaceFreesItsMembership(t *testing.T) {
	link := newTestLink(t)
	member := link.startDevice(1, Searching, "192.0.2.1/24", "0.0.0.0:7001")
	joiner := link.startDevice(1, Joining, "192.0.2.2/24", "0.0.0.0:7002")
	joiner.waitForContact("192.0.2.1:7001")
	limit := exec.Command("nsenter", "--net", "--target", fmt.Sprint(joiner.pid), "sh", "-c", "echo 1 >/proc/sys/net/ipv4/igmp_max_memberships")
	if output, err := limit.CombinedOutput(); err != nil {
		t.Skipf("cannot lower the limit: %v: %s", err, output)
	}
	if err := errors.Join(
		joiner.configure("link delete eth0"),
		member.configure("address flush dev eth0", "address add 192.0.2.11/24 dev eth0"),
		link.bridge.configure(fmt.Sprintf("link add tether0 up master bridge0 type veth peer name eth1 netns %d", joiner.pid)),
		joiner.configure("link set eth1 up", "address add 192.0.2.2/24 dev eth1"),
	); err != nil {
		t.Fatal(err)
	}
	joiner.waitForContact("192.0.2.11:7001", "192.0.2.1:7001")
}
