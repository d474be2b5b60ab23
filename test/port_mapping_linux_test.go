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

// listenUDP opens a socket in the namespace. The thread that has entered it ends with its goroutine.
func (n namespace) listenUDP(address string) (socket *net.UDPConn, err error) {
	target, err := os.Open(fmt.Sprintf("/proc/%s/ns/net", n))
	if err != nil {
		return nil, err
	}
	defer target.Close()
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		if err = unix.Setns(int(target.Fd()), unix.CLONE_NEWNET); err == nil {
			socket, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(address)))
		}
	}()
	<-done
	return socket, err
}

// serveNATPMP lets the router answer requests for its address and for UDP mappings (RFC 6886). It always grants mappedPort.
func (c *camp) serveNATPMP(publicHost string, mappedPort uint16) {
	socket, err := c.router.listenUDP(c.subnet + ".1:5351")
	requireNoError(c.network.t, err)
	c.network.t.Cleanup(func() { socket.Close() })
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
