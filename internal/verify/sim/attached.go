package sim

import (
	"cmp"
	"slices"
	"time"

	"cepheid.example/ceres/internal/node/proxy"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// attachment replaces the core in the process of an attached device. It does for the production
// proxy.Selector what package node does. The device's slot is not in simulation.slots.
type attachment struct {
	*process
	selector    *proxy.Selector
	isSearching bool
	// isDiscovering means that a query of discovery is scheduled.
	isDiscovering bool
}

// proxyFrame is a frame of package proxy. It embeds a message only to pass as a wire.Message.
type proxyFrame struct {
	wire.Ping
	data []byte
}

// addAttachedSlot returns a slot that is on the side of home in every fault, and counts as its node in the history.
func (s *simulation) addAttachedSlot(home *slot) *slot {
	const firstHost = 1 << 10
	added := &slot{lane: s.lane, index: home.index, site: home.site, host: firstHost + len(s.attachedSlots), isAttached: true}
	s.attachedSlots = append(s.attachedSlots, added)
	return added
}

func (s *simulation) startAttachedDevice(d *device) {
	p := s.createProcess(d)
	a := &attachment{process: p}
	d.process, p.attachment, p.requester = p, a, proxy.NewRequester(p, s.random.Uint64()>>1)
	var peers []string
	if s.topology != nil {
		peers = s.listTopologyContacts(d.slot)
	} else if contact := s.drawProcess(isJoined); contact != nil {
		peers = []string{contact.peer.Address}
	}
	a.selector = proxy.NewSelector(p.requester, proxy.Hooks{
		MakePing:     func() wire.ProxyPing { return wire.ProxyPing{Site: s.getSiteLabel(d.slot), Worker: a.getOffer()} },
		ListContacts: func() []string { return slices.Concat(d.rememberedPeers, peers) },
		OnSearch:     a.setSearching,
		OnPong: func(_ *model.Peer, pong *wire.ProxyPong) {
			if len(pong.Referrals) > 0 {
				d.rememberedPeers = pong.Referrals
			}
		},
	})
	p.responder = proxy.NewResponder(p, a)
	a.selector.Refresh(func() {})
}

func (a *attachment) setSearching(isSearching bool) {
	a.isSearching = isSearching
	if isSearching && a.simulation.hasDiscovery && !a.isDiscovering {
		// A responder of mDNS waits for 20 to 120 ms.
		a.isDiscovering = true
		a.scheduleCallback(a.random.drawDuration(20*time.Millisecond, 120*time.Millisecond), a.discoverMember)
	}
}

func (a *attachment) discoverMember() {
	s, own := a.simulation, a.device.slot
	if a.isDiscovering = a.isSearching; !a.isSearching {
		return
	}
	isAudible := func(other *process) bool {
		return other.attachment == nil && s.isConnected(other.device.slot, own) && (!s.hasRestrictedTopology() || s.sharesSubnet(other.device.slot, own))
	}
	if other := s.drawNearbyProcess(own, isAudible); other != nil {
		a.selector.AddContact(other.device.address)
	}
	a.scheduleCallback(a.random.drawDuration(discoveryInterval/2, discoveryInterval), a.discoverMember)
}

// forwardRequest submits job, or reads it, through the proxy.
func (a *attachment) forwardRequest(operation wire.ProxyOperation, job *model.Job, wait time.Duration, done func(model.Answer)) (cancel func()) {
	deadline, answer := a.Now()+wait, (*model.Answer)(nil)
	call := &proxy.Call{}
	call.MakeRequest = func() []byte {
		answer = nil
		return wire.ProxyRequestFormat.Append(nil, &wire.ProxyRequest{Operation: operation, Job: *job, Worker: a.getOffer(), WaitMillis: uint32(max(0, deadline-a.Now()).Milliseconds())})
	}
	call.OnResponse = func(_ *model.Peer, encoded []byte) (interrupt func()) {
		response, err := wire.ProxyResponseFormat.Decode(encoded)
		if err != nil {
			a.fail("undecodable-message", "%s cannot decode a response: %v", a.device.name, err)
			return nil
		}
		if answer = response.Answer; proxy.IsUnfit(answer.Cause) {
			err = proxy.ErrUnfit
		}
		call.Finish(err)
		return nil
	}
	isAnswered := false
	call.OnDone = func(error) {
		isAnswered = true
		done(*cmp.Or(answer, &model.Answer{Cause: model.CauseNoMajority}))
	}
	a.selector.StartProxyCall(call)
	return func() {
		call.Cancel()
		if !isAnswered {
			call.OnDone(nil)
		}
	}
}

// SendFrame implements proxy.Host. A frame takes the direct path, twice if it fits a datagram.
func (p *process) SendFrame(to *model.Peer, frame []byte) {
	s, datagramCount := p.simulation, (len(frame)+datagramPayloadSize-1)/datagramPayloadSize
	arrival := event{
		kind: eventArrival, sender: p.peer, receiver: s.findDestination(to), envelope: wire.Envelope{Message: &proxyFrame{data: frame}},
		size: len(frame) + (datagramCount-1)*datagramOverhead + p.getLastDatagramOverhead(to),
	}
	if s.topology != nil {
		destination, source := s.routeDatagram(p.device, p.device.address, to.Address)
		translated := *p.peer
		translated.Address = source
		arrival.receiver, arrival.sender = s.findDestination(&model.Peer{Device: to.Device, Address: destination}), &translated
	}
	if datagramCount == 1 {
		arrival.isDelivered = new(bool)
	}
	p.transmitCopies(to, arrival, classOther, datagramCount)
}

// StartTimer implements proxy.Host.
func (p *process) StartTimer(delay time.Duration, fire func()) (stop func()) {
	p.scheduleCallback(time.Duration((int64(delay)*nominalClockRate+p.clockRate-1)/p.clockRate), func() {
		if fire != nil {
			fire()
		}
	})
	return func() { fire = nil }
}

func (p *process) deliverFrame(e *event, frame *proxyFrame) {
	if !e.claimDelivery() || p.refuses(e.sender.Device) {
		return
	}
	p.tracef("%s <- %s frame %x", p.device.name, p.simulation.getDeviceName(e.sender.Device), frame.data[:min(len(frame.data), 9)])
	p.heardProcesses.add(e.sender)
	if p.requester != nil {
		p.requester.HandleFrame(e.sender, frame.data)
	}
	if p.responder == nil {
		p.responder = proxy.NewResponder(p, proxyService{p})
	}
	p.responder.HandleFrame(e.sender, frame.data)
}

// proxyService makes the requests of attached devices on the core of a member.
type proxyService struct{ *process }

func (p proxyService) StartPing(from *model.Peer, ping *wire.ProxyPing, respond func(*wire.ProxyPong)) {
	p.offerWorker(from, ping)
	respond(proxy.MakePong(new(p.core.GetStatus()), p.core.GetView(), p.device.id, p.HasDiskSpace(), from, ping))
}

func (p proxyService) StartRequest(from *model.Peer, encoded []byte, respond func([]byte)) (release func()) {
	request, err := wire.ProxyRequestFormat.Decode(encoded)
	if err != nil {
		p.fail("undecodable-message", "%s cannot decode a request: %v", p.device.name, err)
		return func() {}
	}
	wait, job := time.Duration(request.WaitMillis)*time.Millisecond, &request.Job
	sendAnswer := func(answer model.Answer) {
		respond(wire.ProxyResponseFormat.Append(nil, &wire.ProxyResponse{Answer: &answer}))
	}
	if request.Operation == wire.ProxyRead {
		return p.core.Read(job.ID, wait, sendAnswer)
	}
	return p.submitForDevice(from, request, sendAnswer)
}

// findProxy returns the device that serves p, or nil.
func (s *simulation) findProxy(p *process) *device {
	if peer, _ := p.attachment.selector.GetProxy(); peer != nil {
		if member := s.findProcess(peer); member != nil {
			return member.device
		}
	}
	return nil
}
