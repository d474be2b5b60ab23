package transport

import "net/netip"

// OpenSecondPort binds a free port on the address of the first. Datagrams arrive there only as replies.
func (h routerHost) OpenSecondPort() uint16 {
	t := h.Transport
	if t.link.secondSocket.Load() == nil && !t.isClosed {
		socket, err := openSocket(netip.AddrPortFrom(t.boundAddress, 0).String())
		if err != nil {
			return 0 // Holes then use the first port.
		}
		t.link.secondSocket.Store(socket)
		t.receiver.Go(func() {
			socket.receiveUntilClosed(func(datagrams []datagram) {
				for index := range datagrams {
					datagrams[index].route.carrier = carrierSecondPort
				}
				t.handleDatagrams(datagrams)
			})
		})
	}
	if socket := t.link.secondSocket.Load(); socket != nil {
		return socket.getLocalAddress().Port()
	}
	return 0
}
