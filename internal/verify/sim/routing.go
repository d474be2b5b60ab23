package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"cepheid.example/ceres/internal/node/routing"
	"cepheid.example/ceres/internal/node/transport"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// relayOverhead is what each hop adds to a datagram.
	relayOverhead = routing.HeaderSize + transport.ShortOverhead
	// relayedPrefix starts the address of an unlisted sender whose message was relayed.
	relayedPrefix = "relayed:"
)

// pathDriver does for the production router of a process what package transport does, without the cryptography.
type pathDriver struct {
	*process
	router *routing.Router
	// directPeers has the source of each device's latest direct datagram.
	directPeers map[model.DeviceID]*model.Peer
	// secondAddress is "" until the router opens that port. secondPortPeers has the addresses that were last heard there.
	secondAddress   string
	secondPortPeers map[string]bool
	deadline        time.Duration // for which a callback is scheduled, or 0
	forwardedCount  int
}

// routingMessage is a message between routers. It embeds another only to pass as a wire.Message.
type routingMessage struct {
	wire.Ping
	data []byte
}

// hop is the state of a relayed message.
type hop struct {
	header routing.Header
	origin *model.Peer
	// The message has started in originSite. otherSite is the first other one that it has reached, and isTransit is set at a third.
	originSite, otherSite int
	isTransit             bool
	class                 messageClass
	datagramCount         int
	// isDelivered is shared by the two copies on this hop, if there are two.
	isDelivered *bool
}

func (p *process) startRouter() {
	s := p.simulation
	p.paths = &pathDriver{process: p, directPeers: map[model.DeviceID]*model.Peer{}, secondPortPeers: map[string]bool{}}
	p.paths.router = routing.New(model.Member{Peer: *p.peer, Site: s.getSiteLabel(p.device.slot)}, p.paths, rand.New(rand.NewPCG(s.random.Uint64(), s.random.Uint64())))
	if slot := p.device.slot; s.topology.isChain && s.isHub(slot) && slot.site > 0 {
		p.paths.router.SetSubnets([]netip.Prefix{netip.MustParsePrefix(fmt.Sprintf("10.%d.0.0/16", slot.site-1))})
	}
}

func (d *pathDriver) getTime() time.Duration { return d.Now() + time.Hour }

// advanceRouter runs the router's timeouts, and schedules the next.
func (d *pathDriver) advanceRouter() {
	d.router.Advance(d.getTime())
	deadline := d.router.GetDeadline()
	if deadline == 0 || d.deadline != 0 && d.deadline <= deadline {
		return
	}
	d.deadline = deadline
	delay := time.Duration(int64(deadline-d.getTime())*nominalClockRate/d.clockRate) + time.Microsecond
	d.scheduleCallback(max(delay, 0), func() {
		if d.deadline == deadline {
			d.deadline = 0
		}
	})
}

// SendMessage implements routing.Host.
func (d *pathDriver) SendMessage(to *model.Peer, message []byte, usesSecondPort bool) {
	arrival := event{
		kind: eventArrival, envelope: wire.Envelope{Message: &routingMessage{data: slices.Clone(message)}},
		size: len(message) + transport.ShortOverhead + udpOverhead,
	}
	d.addressArrivalFrom(&arrival, to, usesSecondPort || d.secondPortPeers[to.Address])
	d.transmitCopy(to, arrival, classAll, 1)
}

// OpenSecondPort implements routing.Host.
func (d *pathDriver) OpenSecondPort() uint16 {
	t, port := d.simulation.topology, uint16(52000+d.random.IntN(13000))
	host, _ := splitAddress(d.device.address)
	d.secondAddress = fmt.Sprint(host, ":", port)
	if t.bySecondAddress == nil {
		t.bySecondAddress = map[string]*device{}
	}
	t.bySecondAddress[d.secondAddress] = d.device
	return port
}

// SetSite implements routing.Host.
func (d *pathDriver) SetSite(site uint32) {
	d.tracef("%s detects the site %08x", d.device.name, site)
	d.scheduleCallback(0, func() { d.core.SetSite(site) })
}

// OpenStream implements routing.Host. No simulated network blocks only UDP, so a stream would fail too.
func (*pathDriver) OpenStream(string) {}

// ReportClone implements routing.Host.
func (d *pathDriver) ReportClone() { d.OnDeviceCloned() }

// addressArrival sets the receiver and the sender of a direct datagram, as the topology translates them.
func (d *pathDriver) addressArrival(arrival *event, to *model.Peer) {
	d.addressArrivalFrom(arrival, to, d.secondPortPeers[to.Address])
}

func (d *pathDriver) addressArrivalFrom(arrival *event, to *model.Peer, usesSecondPort bool) {
	source := d.device.address
	if usesSecondPort {
		source = d.secondAddress
	}
	destination, source := d.simulation.routeDatagram(d.device, source, to.Address)
	receiver := d.simulation.findOwner(destination)
	if receiver != nil && receiver.process != nil && receiver.process.paths != nil {
		receiver.process.paths.secondPortPeers[source] = destination != receiver.address
	}
	if receiver != nil && receiver.id != to.Device && to.Device != (model.DeviceID{}) {
		receiver = nil
	}
	arrival.receiver, arrival.sender = receiver, d.peer
	if source != d.peer.Address {
		translated := *d.peer
		translated.Address, arrival.sender = source, &translated
	}
}

// selectTarget returns where a message for to is sent directly, or nil and the destination of a relayed one.
func (d *pathDriver) selectTarget(to *model.Peer) (target *model.Peer, destination routing.NodeID) {
	target = to
	if to.Device != (model.DeviceID{}) {
		choice := d.router.SelectPath(to, d.getTime())
		if choice.IsRelayed {
			return nil, routing.GetNodeID(to.Device)
		}
		if heard := d.directPeers[to.Device]; heard != nil && heard.Incarnation == to.Incarnation {
			return heard, 0
		}
		target = &model.Peer{Device: to.Device, Address: cmp.Or(choice.Address, to.Address)}
	}
	if text, isRelayed := strings.CutPrefix(target.Address, relayedPrefix); isRelayed {
		id, _ := strconv.ParseUint(text, 16, 64)
		return nil, routing.NodeID(id)
	}
	return target, 0
}

func (d *pathDriver) sendEnvelope(to *model.Peer, envelope wire.Envelope) {
	if to.Device == (model.DeviceID{}) && d.router.SkipsContact(to.Address, d.getTime()) {
		return
	}
	s := d.simulation
	arrival, class, datagramCount := d.makeArrival(to, s.findDestination(to), envelope)
	targets := make([]*model.Peer, 0, 2)
	target, destination := d.selectTarget(to)
	if target == nil {
		arrival.hop = &hop{d.router.MakeHeader(destination), d.peer, d.device.slot.site, d.device.slot.site, false, class, datagramCount, nil}
		arrival.hop.header.IsAwaited = wire.IsAwaitedFromAll(envelope.Message) && arrival.isDelivered == nil && datagramCount == 1
		arrival.size += datagramCount * relayOverhead
		target = d.router.SelectFirstHop(destination, d.getTime())
	} else if heard := d.directPeers[to.Device]; heard != nil && heard.Address != target.Address {
		targets = append(targets, heard) // The device has restarted, or this is a clone.
	}
	if target == nil {
		d.traceLoss(to, envelope, "no route")
		return
	}
	for _, target := range append(targets, target) {
		d.addressArrival(&arrival, target)
		d.transmitHopCopy(target, arrival)
		d.transmitCopies(target, arrival, class, datagramCount)
	}
}

// transmitHopCopy sends the additional copy of a relayed message, if the router asks for one.
func (d *pathDriver) transmitHopCopy(target *model.Peer, arrival event) {
	if arrival.hop != nil && d.router.NeedsSecondCopy(arrival.hop.header, target.Device) {
		arrival.hop.isDelivered = new(bool)
		d.transmitCopy(target, arrival, arrival.hop.class, 1)
	}
}

// acceptArrival passes e to the router, and reports whether it is for the core. It then sets e.sender to the origin.
func (d *pathDriver) acceptArrival(e *event) bool {
	now, from := d.getTime(), e.sender
	if d.refuses(from.Device) {
		return false
	}
	d.directPeers[from.Device] = from
	if message, isRouting := e.envelope.Message.(*routingMessage); isRouting {
		local, _ := netip.ParseAddrPort(d.device.address)
		if !d.router.HandleMessage(from, local.Addr(), message.data, now) {
			d.fail("undecodable-message", "%s cannot decode the routing message %x", d.device.name, message.data)
		}
		return false
	}
	d.router.RecordData(from, now)
	t, site := d.simulation.topology, d.device.slot.site
	if e.hop == nil {
		if sender := d.simulation.findProcess(from); sender != nil {
			t.countDelivery(sender.device.slot.site, site, e.size, false)
		}
		return true
	}
	if !(&event{isDelivered: e.hop.isDelivered}).claimDelivery() {
		return false
	}
	next := *e.hop
	next.isDelivered = nil
	if site != next.otherSite {
		next.isTransit, next.otherSite = next.otherSite != next.originSite, site
	}
	isLocal, target := d.router.AcceptRelayed(from.Device, &next.header, now)
	switch {
	case isLocal:
		e.sender = d.getRelayedSender(&next)
		t.countDelivery(next.originSite, site, e.size, next.isTransit)
	case target != nil:
		d.forwardedCount++
		arrival := *e
		arrival.kind, arrival.hop = eventArrival, &next
		d.addressArrival(&arrival, target)
		d.transmitHopCopy(target, arrival)
		d.transmitCopy(target, arrival, next.class, next.datagramCount)
	default:
		d.traceLoss(next.origin, e.envelope, "no route from that device")
	}
	return isLocal
}

func (d *pathDriver) getRelayedSender(relayed *hop) *model.Peer {
	sender := *relayed.origin
	sender.Address = relayedPrefix + relayed.header.Source.String()
	if view := d.core.GetView(); view != nil && view.ListsProcess(&sender) {
		sender.Address = view.FindPresentMember(sender.Device).Address
	}
	return &sender
}

// passesDatagram reports whether a datagram of a blob transfer would now reach receiver. Every router on its path
// takes part as for a message, but it takes no time.
func (d *pathDriver) passesDatagram(receiver *process) bool {
	s, current := d.simulation, d
	target, destination := d.selectTarget(receiver.peer)
	header, isRelayed := d.router.MakeHeader(destination), target == nil
	if isRelayed {
		target = d.router.SelectFirstHop(destination, d.getTime())
	}
	for target != nil {
		var arrival event
		current.addressArrival(&arrival, target)
		current.advanceRouter()
		next := arrival.receiver
		if next == nil || next.process == nil || next.process.isPaused() || !s.isConnected(current.device.slot, next.slot) {
			return false
		}
		current, target = next.process.paths, nil
		current.directPeers[arrival.sender.Device] = arrival.sender
		current.router.RecordData(arrival.sender, current.getTime())
		isLocal := !isRelayed
		if isRelayed {
			isLocal, target = current.router.AcceptRelayed(arrival.sender.Device, &header, current.getTime())
			if target != nil {
				current.forwardedCount++
			}
		}
		if isLocal {
			return current.process == receiver
		}
	}
	return false
}
