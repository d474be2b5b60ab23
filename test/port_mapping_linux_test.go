package test

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"cepheid.example/ceres/client"
)

// listenUDP opens a socket in the namespace. The thread returns to its own afterwards and must not end,
// because Pdeathsig would kill every process that any test has started from it.
func (n namespace) listenUDP(t *testing.T, address string) *net.UDPConn {
	t.Helper()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var files [2]*os.File
	for index, process := range [...]string{string(n), "thread-self"} {
		file, err := os.Open(fmt.Sprintf("/proc/%s/ns/net", process))
		requireNoError(t, err)
		defer file.Close()
		files[index] = file
	}
	requireNoError(t, unix.Setns(int(files[0].Fd()), unix.CLONE_NEWNET))
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(address)))
	if err := unix.Setns(int(files[1].Fd()), unix.CLONE_NEWNET); err != nil {
		panic(err) // Other tests would run in the wrong namespace.
	}
	requireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	return socket
}

// serveNATPMP lets the router answer requests for its address and for UDP mappings (RFC 6886). It always grants mappedPort.
func (c *camp) serveNATPMP(publicHost string, mappedPort uint16) {
	socket := c.router.listenUDP(c.network.t, c.subnet+".1:5351")
	go func() {
		for request := make([]byte, 12); ; {
			_, source, err := socket.ReadFromUDPAddrPort(request)
			if err != nil {
				return
			}
			reply := []byte{0, 128 + request[1], 0, 0, 0, 0, 0, 1} // version, opcode, success, uptime
			if request[1] == 0 {
				reply = append(reply, netip.MustParseAddr(publicHost).AsSlice()...)
			} else {
				reply = append(binary.BigEndian.AppendUint16(append(reply, request[4:6]...), mappedPort), request[8:12]...)
			}
			_, _ = socket.WriteToUDPAddrPort(reply, source) // The client repeats its request.
		}
	}()
}

// Both NATs pick random ports, so no hole passes. Only the reply to its request tells the device which port is forwarded.
func TestRouterThatMapsAPortGivesADirectPath(t *testing.T) {
	network := newFieldNetwork(t)
	devices := network.startMesh(1)
	mapping := network.addCamp("192.168.1", "192.0.2.201", "random", "iifname eth0 udp dport 30000 dnat to 192.168.1.10:7420")
	mapping.serveNATPMP("192.0.2.201", 30000)
	for _, c := range []*camp{mapping, network.addCamp("192.168.2", "192.0.2.202", "random")} {
		devices = append(devices, c.startDevice("--peer", "192.0.2.1:7420"))
	}
	waitForMesh(t, "the start", devices)
	waitUntil(t, "the camps have a direct path", func() bool {
		devices[2].runCeres("run", "checksum", "--random-id", "--timeout", conditionTimeout.String())
		return devices[2].findPeer(devices[1]).Path == client.PathDirect
	})
	killProcess(devices[0].process)
	requireCommits(t, "the end of the public device", devices[1:])
}
