package transport

import (
	"fmt"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestUnresolvedNeighboursDoNotBlockSocket(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test, and its namespace with it.
	err := unix.Unshare(unix.CLONE_NEWNET)
	if err != nil {
		t.Skipf("cannot create a network namespace: %v", err)
	}
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader("link set lo up\nlink add eth0 up type veth peer name eth1\nlink set eth1 up\naddress add 192.0.2.1/24 dev eth0\n")
	output, err := command.CombinedOutput()
	if err != nil {
		t.Skipf("cannot create a veth pair: %v: %s", err, output)
	}
	invite := newInvite()
	sender, live := startEndpoint(t, identity.NewDevice(invite), "192.0.2.1:0", ""), startEndpoint(t, identity.NewDevice(invite), "192.0.2.1:0", "")
	err = sender.socket.connection.SetWriteBuffer(smallBufferSize / 2)
	if err != nil {
		t.Fatal(err)
	}
	var vanished []*endpoint
	for index := range 8 {
		device := identity.NewDevice(invite)
		vanished = append(vanished, &endpoint{peer: &model.Peer{Device: device.ID, Key: device.Key, Incarnation: 1, Address: fmt.Sprintf("192.0.2.%d:7420", 10+index)}})
	}
	for _, e := range []*endpoint{sender, live} {
		e.SetMembers(1, listMembers(append(vanished, sender, live)...))
	}
	for range 50 {
		for _, e := range vanished {
			sender.Send(e.peer, Control, generatePayload(8000))
		}
		sender.sendText(live.peer, "request")
		if drops := sender.GetCounters().Drops; drops["socket_error"] > 0 {
			t.Fatalf("the send buffer is full; drops: %v", drops)
		}
		live.sendText(live.expectText(t, sender, "request"), "reply")
		sender.expectText(t, live, "reply")
	}
	if drops := sender.GetCounters().Drops; drops["unanswered_limit"] == 0 {
		t.Errorf("no datagram waited for ARP; drops: %v", drops)
	}
}
