package routing

import (
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// The simulator tests whole networks of routers; see topology_test.go in package sim.

const startTime = 2 * time.Hour

// recorder is a Host that keeps what it is given.
type recorder struct{ messages [][]byte }

func (h *recorder) SendMessage(_ *model.Peer, message []byte, _ bool) {
	h.messages = append(h.messages, slices.Clone(message))
}

func (*recorder) OpenSecondPort() uint16 { return 0 }

func (*recorder) SetSite(uint32) {}

func (*recorder) ReportClone() {}

func (*recorder) OpenStream(string) {}

func makeMember(id byte) *model.Member {
	address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, id}), 7420)
	return &model.Member{Peer: model.Peer{Device: model.DeviceID{id}, Incarnation: 1, Address: address.String()}}
}

func startRouter() (*Router, *recorder, []*model.Member) {
	host, members := &recorder{}, []*model.Member{makeMember(1), makeMember(2), makeMember(3)}
	router := New(*members[0], host, rand.New(rand.NewPCG(1, 2)))
	router.SetMembers(members, startTime)
	return router, host, members
}

func makeLargestProbe() probe {
	address := netip.MustParseAddrPort("[2001:db8::1]:7420")
	subject := &advertisement{
		origin: 2 << 56, incarnation: 3, sequence: 1 << 63, site: 1 << 63, role: roleGateway, isClosed: true,
		publicAddress: address, secondPort: 50000, mappedPort: 50001,
		uplinks: slices.Repeat([]edge{{1 << 56, 5}}, maxUplinkCount), suspects: slices.Repeat([]NodeID{3 << 56}, maxSuspectCount),
	}
	return probe{
		isActive: true, hasClosedDevice: true, isUplink: true, tableID: 7, timestamp: startTime, version: 1 << 63, observed: address,
		siteClaim: siteClaim{token: 1 << 31, rejectedToken: 1 << 31, publicAddress: address, reachesFirstGateway: true},
		updates:   []update{{subject, startTime + memberLifetime}},
	}
}

func TestProbeRoundTripsWithinItsBoundAndNoPrefixDecodes(t *testing.T) {
	message := makeLargestProbe()
	encoded := message.append(nil)
	if decoded, isValid := decodeProbe(encoded, startTime); !isValid || !reflect.DeepEqual(decoded, message) {
		t.Errorf("decoded %+v (valid: %t); expected %+v", decoded, isValid, message)
	}
	if size := message.updates[0].getMaxSize(); len(encoded) > maxProbeHeaderSize+size || size > maxUpdateSize {
		t.Errorf("the probe has %d bytes, and its advertisement at most %d", len(encoded), size)
	}
	for size := 1; size < len(encoded); size++ {
		if _, isValid := decodeProbe(encoded[:size], startTime); isValid {
			t.Errorf("the first %d of %d bytes decode", size, len(encoded))
		}
	}
}

func TestAnsweredTrafficNeedsNoMessageAndNoTimer(t *testing.T) {
	router, host, members := startRouter()
	for now := startTime; now < startTime+time.Minute; now += 10 * time.Millisecond {
		if choice := router.SelectPath(&members[1].Peer, now); choice != (Choice{}) {
			t.Fatalf("choice is %+v; expected the listed address", choice)
		}
		router.RecordData(&members[1].Peer, now)
	}
	if len(host.messages) > 0 || router.GetDeadline() != 0 {
		t.Errorf("the router has sent %d messages, and has the deadline %v; expected neither", len(host.messages), router.GetDeadline())
	}
}

func TestRouterBecomesDormantWithoutAClosedDevice(t *testing.T) {
	router, _, _ := startRouter()
	router.MarkClosed(startTime)
	now := startTime
	for ; router.GetDeadline() != 0 && now < startTime+2*closedTime; now = max(now, router.GetDeadline()) {
		router.Advance(now)
	}
	if age := now - startTime; age < closedTime || age > closedTime+time.Minute {
		t.Errorf("the router was active for %v; expected %v", age, closedTime)
	}
}

func TestRelayKeepsBoundedStateForUnknownDevices(t *testing.T) {
	router, _, members := startRouter()
	for id := range NodeID(3 * maxNonmemberPaths) {
		router.AcceptRelayed(members[1].Device, &Header{Source: 2*id + 1, Destination: 2*id + 2, HopLimit: 1}, startTime)
	}
	if count := len(router.paths); count > maxNonmemberPaths+2*len(members) {
		t.Errorf("the router has %d paths; expected at most %d", count, maxNonmemberPaths+2*len(members))
	}
}

// Member 3 reaches member 4 through this device, since member 4 has advertised a low cost for their link.
func TestFirstHopHasItsAdvertisedCost(t *testing.T) {
	router, _, members := startRouter()
	router.activate(startTime)
	relay, destination := GetNodeID(members[2].Device), GetNodeID(makeMember(4).Device)
	for id, measuredCost := range map[NodeID]uint8{relay: 1, destination: 60} {
		p := router.getPath(id, startTime)
		router.addLink(p, false, startTime)
		p.link.cost = measuredCost
	}
	for _, subject := range []*advertisement{
		{origin: relay, uplinks: []edge{{router.id, 1}, {destination, 50}}},
		{origin: destination, uplinks: []edge{{router.id, 2}}},
	} {
		router.storeAdvertisement(update{subject, startTime + time.Minute}, 1, startTime)
	}
	if hop := router.findRouteOrGateway(destination).firstHop.id; hop != destination {
		t.Errorf("the first hop is %v; expected %v, because %v routes through this device", hop, destination, relay)
	}
}

func TestClientOfAHotspotKeepsItsOutermostAddress(t *testing.T) {
	router, _, _ := startRouter()
	inner, outer := netip.MustParseAddrPort("192.168.1.10:50000"), netip.MustParseAddrPort("198.51.100.1:50000")
	for index, observed := range []netip.AddrPort{inner, outer, inner} {
		router.recordObservedAddress(observed, netip.Addr{}, startTime+time.Duration(index)*time.Minute)
	}
	if router.publicAddress != outer {
		t.Errorf("publicAddress is %v; expected %v", router.publicAddress, outer)
	}
}

// Member 3 has restarted in another camp with the token of member 2, its gateway. Replies would go through that one.
func TestRestartedMemberOfAClosedSiteIsProbedDirectly(t *testing.T) {
	router, _, members := startRouter()
	members[1].Site, members[2].Site = 7, 7
	router.activate(startTime)
	router.role = roleGateway
	gateway := router.getPath(GetNodeID(members[1].Device), startTime)
	router.addLink(gateway, false, startTime)
	subject := &advertisement{origin: gateway.id, site: members[1].GetSiteID(), role: roleGateway, isClosed: true, uplinks: []edge{{router.id, 1}}}
	router.storeAdvertisement(update{subject, startTime + time.Minute}, 1, startTime)
	restarted := members[2].Peer
	restarted.Incarnation++
	router.RecordData(&restarted, startTime)
	if router.paths[GetNodeID(restarted.Device)].nextProbeAt == 0 {
		t.Error("no probe is due; expected one, which activates the router of the restarted member")
	}
}

// encodeNotice returns one from member 3 to member 1.
func encodeNotice(step noticeStep, number uint8) []byte {
	return append(Header{Source: 3 << 56, Destination: 1 << 56}.Append([]byte{kindNotice}), byte(step), number)
}

func TestOnlyTimelyAnswersWithoutDirectDatagramsCloseADevice(t *testing.T) {
	for name, test := range map[string]struct {
		step              noticeStep
		delay             time.Duration
		isHeard, isClosed bool
	}{
		"broken path":           {stepAnswer, 100 * time.Millisecond, false, true},
		"late notices":          {stepReport, 100 * time.Millisecond, false, false},
		"late answers":          {stepAnswer, 2 * time.Second, false, false},
		"a completed handshake": {stepAnswer, 100 * time.Millisecond, true, false},
	} {
		router, _, members := startRouter()
		now := startTime
		router.HandleMessage(&members[1].Peer, netip.Addr{}, encodeNotice(stepReport, 0), now)
		if test.isHeard {
			router.RecordData(&members[2].Peer, now)
		}
		for number := range uint8(10) {
			now += test.delay
			router.HandleMessage(&members[1].Peer, netip.Addr{}, encodeNotice(test.step, number+1), now)
		}
		if actual := router.IsClosed(now); actual != test.isClosed {
			t.Errorf("%s: IsClosed is %t; expected %t", name, actual, test.isClosed)
		}
	}
}

func TestRouterWithoutAnswersKeepsItsBudget(t *testing.T) {
	router, host, members := startRouter()
	for id := range byte(200) {
		members = append(members, makeMember(4+id))
	}
	router.SetMembers(members, startTime)
	router.MarkClosed(startTime)
	const duration = 100 * time.Second
	for now := startTime; now < startTime+duration; now += 10 * time.Millisecond {
		for _, member := range members {
			router.SelectPath(&member.Peer, now)
		}
		router.Advance(now)
	}
	if limit := messageBurst + (baseMessageRate+gatewayMessageRate)*int(duration.Seconds()); len(host.messages) > limit || len(host.messages) == 0 {
		t.Errorf("the router has sent %d messages; expected 1 to %d", len(host.messages), limit)
	}
}

func FuzzHandleMessage(f *testing.F) {
	request := makeLargestProbe()
	f.Add(request.append(nil))
	f.Add(encodeNotice(stepReport, 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		router, host, members := startRouter()
		for now := startTime; now < startTime+3*tickInterval; now += tickInterval {
			router.HandleMessage(&members[1].Peer, netip.Addr{}, data, now)
			router.Advance(now)
			router.SelectFirstHop(GetNodeID(members[2].Device), now)
			router.GetReport(now)
		}
		for _, message := range host.messages {
			if len(message) > MaxMessageSize {
				t.Errorf("a message has %d bytes; expected at most %d", len(message), MaxMessageSize)
			}
		}
	})
}

func BenchmarkDormantSendAndReceipt(b *testing.B) {
	router, _, members := startRouter()
	for now := startTime; b.Loop(); now += time.Microsecond {
		router.SelectPath(&members[1].Peer, now)
		router.RecordData(&members[1].Peer, now)
	}
}
