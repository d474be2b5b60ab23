package proxy

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// testMember answers a request with its own address, after the duration that the request names.
type testMember struct {
	peer                         *model.Peer
	server                       *Server
	isDead, lacksMajority, isFar atomic.Bool
	requestCount, activeCount    atomic.Int32
	epoch, referredEpoch         atomic.Int32
}

func (m *testMember) HandlePing(_ context.Context, _ *model.Peer, ping *wire.ProxyPing) *wire.ProxyPong {
	pong := &wire.ProxyPong{IsMember: true, HasMajority: !m.lacksMajority.Load(), HasDiskSpace: true, IsNear: !m.isFar.Load(), Epoch: model.Epoch(m.epoch.Load())}
	if ping.RequestsReferrals && pong.Epoch > 0 {
		pong.Referrals = []string{m.peer.Address}
		m.referredEpoch.Store(m.epoch.Load())
	}
	return pong
}

func (m *testMember) HandleRequest(ctx context.Context, _ *model.Peer, request []byte) []byte {
	m.requestCount.Add(1)
	m.activeCount.Add(1)
	context.AfterFunc(ctx, func() { m.activeCount.Add(-1) })
	duration, _ := time.ParseDuration(string(request))
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return []byte(m.peer.Address)
}

// testMesh runs on the fake clock of synctest.
type testMesh struct {
	client    *Client
	members   map[string]*testMember
	sentCount atomic.Int32 // by the device
}

func startMesh(t *testing.T, memberCount int, delay time.Duration, lossRate float64) *testMesh {
	mesh, device := &testMesh{members: map[string]*testMember{}}, &model.Peer{Device: model.DeviceID{0xff}, Address: "device"}
	deliver := func(member *testMember, handle func()) {
		if !member.isDead.Load() && rand.Float64() >= lossRate {
			time.AfterFunc(delay, handle)
		}
	}
	var addresses []string
	for index := range memberCount {
		member := &testMember{peer: &model.Peer{Device: model.DeviceID{byte(index + 1)}, Address: fmt.Sprint("member ", index)}}
		member.server = NewServer(func(_ *model.Peer, frame []byte) {
			deliver(member, func() { mesh.client.HandleFrame(member.peer, frame) })
		}, member)
		mesh.members[member.peer.Address], addresses = member, append(addresses, member.peer.Address)
		t.Cleanup(func() { _ = member.server.Close() })
	}
	mesh.client = NewClient(Config{
		Link: func(to *model.Peer, frame []byte) {
			mesh.sentCount.Add(1)
			member := mesh.members[to.Address]
			deliver(member, func() { member.server.HandleFrame(device, frame) })
		},
		MakePing: func() wire.ProxyPing { return wire.ProxyPing{} }, ListContacts: func() []string { return addresses },
		OnPong: func(*model.Peer, *wire.ProxyPong) {}, OnSearch: func(bool) {},
	})
	go mesh.client.Run(t.Context())
	return mesh
}

// call returns the member that has answered. A member without a majority is unfit.
func (m *testMesh) call(ctx context.Context, duration time.Duration) (member *testMember, err error) {
	err = m.client.Call(ctx, func() []byte { return []byte(duration.String()) }, func(_ context.Context, _ *model.Peer, response []byte) error {
		if member = m.members[string(response)]; member.lacksMajority.Load() {
			return ErrUnfit
		}
		return nil
	})
	return member, err
}

func (m *testMesh) requireCall(t *testing.T, duration, timeout time.Duration) *testMember {
	t.Helper()
	start := time.Now()
	member, err := m.call(t.Context(), duration)
	if err != nil || time.Since(start) > timeout {
		t.Fatalf("the call returned %v after %v; expected success within %v", err, time.Since(start), timeout)
	}
	return member
}

func TestCallMovesWithinThreeSecondsOfASilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := startMesh(t, 16, 25*time.Millisecond, 0)
		for range 6 {
			mesh.requireCall(t, 0, 3*time.Second).isDead.Store(true)
		}
		// The proxy now dies in the middle of a long wait.
		proxy := mesh.requireCall(t, 0, 3*time.Second)
		time.AfterFunc(time.Minute, func() { proxy.isDead.Store(true) })
		if mesh.requireCall(t, 2*time.Minute, 3*time.Minute+3*time.Second) == proxy {
			t.Error("a dead proxy has answered")
		}
	})
}

func TestCallLeavesADeadProxyWithinAFewRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 50 * time.Millisecond
		mesh := startMesh(t, 16, roundTrip/2, 0)
		for range 3 {
			proxy := mesh.requireCall(t, 0, 7*roundTrip)
			time.Sleep(time.Minute + time.Second)
			proxy.isDead.Store(true)
		}
	})
}

func TestAcknowledgedCallStaysWithAProxyThatStallsBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := startMesh(t, 16, 25*time.Millisecond, 0)
		proxy := mesh.requireCall(t, 0, time.Second)
		time.AfterFunc(time.Second, func() {
			proxy.isDead.Store(true)
			time.AfterFunc(time.Second, func() { proxy.isDead.Store(false) })
			if other, err := mesh.call(t.Context(), 0); err != nil || other == proxy {
				t.Errorf("a call during the stall returned %v; expected the answer of another member", err)
			}
		})
		if member := mesh.requireCall(t, 5*time.Second, 6*time.Second); member != proxy {
			t.Errorf("%s has answered; expected %s, which had acknowledged the call", member.peer.Address, proxy.peer.Address)
		}
	})
}

func TestCallsSurviveLossAndASatelliteLinkWithoutRepetition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := startMesh(t, 1, 300*time.Millisecond, 0.1)
		var calls sync.WaitGroup
		for waitTime := time.Now(); time.Since(waitTime) < time.Minute; time.Sleep(time.Second) {
			if proxy, _ := mesh.client.GetProxy(); proxy != nil {
				break
			}
		}
		const callCount = 200
		for range callCount {
			calls.Go(func() {
				if _, err := mesh.call(t.Context(), rand.N(time.Second)); err != nil {
					t.Errorf("a call returned %v; expected success", err)
				}
			})
		}
		calls.Wait()
		time.Sleep(2 * callLifetime)
		member := mesh.members["member 0"]
		if count := member.requestCount.Load(); count < callCount || count > callCount*11/10 || member.activeCount.Load() != 0 {
			t.Errorf("the member has run %d requests and keeps %d; expected about %d and 0", count, member.activeCount.Load(), callCount)
		}
	})
}

func TestCallLeavesAProxyWithoutAMajorityOnlyForABetterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := startMesh(t, 8, 25*time.Millisecond, 0)
		mesh.requireCall(t, 0, time.Second).lacksMajority.Store(true)
		time.Sleep(minCheckInterval)
		mesh.requireCall(t, 0, time.Second)
		for _, member := range mesh.members {
			member.lacksMajority.Store(true)
			member.requestCount.Store(0)
		}
		time.Sleep(minCheckInterval)
		member, err := mesh.call(t.Context(), 0)
		var requestCount int32
		for _, member := range mesh.members {
			requestCount += member.requestCount.Load()
		}
		if !errors.Is(err, ErrUnfit) || member == nil || requestCount != 1 {
			t.Errorf("the call returned %v after %d requests; expected the refusal of the first", err, requestCount)
		}
	})
}

func TestCutOffDeviceFailsQuicklyAndReturnsByItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := startMesh(t, 4, 25*time.Millisecond, 0)
		mesh.requireCall(t, 0, time.Second)
		for _, member := range mesh.members {
			member.isDead.Store(true)
		}
		start := time.Now()
		if _, err := mesh.call(t.Context(), 0); !errors.Is(err, ErrNoProxy) || time.Since(start) > 5*time.Second {
			t.Errorf("the call returned %v after %v; expected %v within 5s", err, time.Since(start), ErrNoProxy)
		}
		time.Sleep(time.Hour)
		mesh.members["member 3"].isDead.Store(false)
		time.Sleep(maxSearchBackoff + 2*silenceTimeout)
		if proxy, _ := mesh.client.GetProxy(); proxy == nil {
			t.Error("the device has no proxy; expected the member that has returned")
		}
	})
}

func TestDeviceReturnsToItsSiteThroughDiscovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := startMesh(t, 16, 25*time.Millisecond, 0)
		near := mesh.members["member 15"]
		for _, member := range mesh.members {
			member.isFar.Store(member != near)
		}
		near.isDead.Store(true)
		mesh.requireCall(t, 0, time.Second)
		mesh.sentCount.Store(0)
		time.Sleep(time.Hour)
		if count := mesh.sentCount.Load(); count > 4*60 {
			t.Errorf("the device has sent %d frames in an hour; expected at most 240 without a member in its site too", count)
		}
		near.isDead.Store(false)
		mesh.client.AddContact(near.peer.Address)
		time.Sleep(referralInterval + keepaliveInterval + silenceTimeout)
		if proxy := mesh.requireCall(t, 0, time.Second); proxy != near {
			t.Errorf("the proxy is %s; expected %s", proxy.peer.Address, near.peer.Address)
		}
	})
}

func TestDeviceRenewsItsReferralsWhileASmallMeshChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := startMesh(t, 1, 25*time.Millisecond, 0)
		member := mesh.members["member 0"]
		member.epoch.Store(1)
		for _, timeout := range []time.Duration{2 * time.Second, keepaliveInterval + time.Second} {
			mesh.requireCall(t, 0, time.Second)
			epoch := member.epoch.Add(1)
			time.Sleep(timeout)
			if member.referredEpoch.Load() != epoch {
				t.Fatalf("the device has the referrals of view %d; expected those of %d within %v", member.referredEpoch.Load(), epoch, timeout)
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestIdleDeviceSendsAtMostFourFramesAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := startMesh(t, 16, 25*time.Millisecond, 0)
		mesh.requireCall(t, 0, time.Second)
		mesh.sentCount.Store(0)
		time.Sleep(time.Hour)
		if count := mesh.sentCount.Load(); count == 0 || count > 4*60 {
			t.Errorf("the device has sent %d frames in an hour; expected 1 to 240", count)
		}
	})
}

func TestProxyRefusesCallsBeyondItsBoundAndEndsThoseOfADeadDevice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member, device := &testMember{peer: &model.Peer{}}, &model.Peer{}
		var busyCount atomic.Int32
		server := NewServer(func(_ *model.Peer, data []byte) {
			if reply, _ := decodeFrame(data); reply.kind == kindBusy {
				busyCount.Add(1)
			}
		}, member)
		defer server.Close()
		for id := range uint64(maxCallCount + 10) {
			server.HandleFrame(device, frame{kindRequest, id, []byte("1h")}.encode())
		}
		server.HandleFrame(device, []byte{1, 2})
		time.Sleep(callLifetime + time.Second)
		synctest.Wait()
		if member.requestCount.Load() != maxCallCount || busyCount.Load() != 10 || member.activeCount.Load() != 0 || server.responder.memorySize != 0 {
			t.Errorf("the member has run %d requests, refused %d, and keeps %d of %d bytes; expected %d, 10 and none",
				member.requestCount.Load(), busyCount.Load(), member.activeCount.Load(), server.responder.memorySize, maxCallCount)
		}
	})
}

func TestReferralsSpreadARegionOverTheMembersOfEachSite(t *testing.T) {
	const siteCount, memberCount, deviceCount = 100, 4000, 1600
	makeDevice := func(site, host int) *model.Member {
		device := &model.Member{Peer: model.Peer{Address: fmt.Sprintf("10.0.%d.%d:7420", site, host)}}
		for index := range device.Device {
			device.Device[index] = byte(rand.Uint32())
		}
		return device
	}
	var members []*model.Member
	for index := range memberCount {
		members = append(members, makeDevice(index%siteCount, index/siteCount))
	}
	members[0].AbsentSince = 1
	counts := map[string]int{}
	for range deviceCount {
		addresses, nearCount := SelectReferrals(members, makeDevice(0, 200))
		if len(addresses) != maxReferrals || nearCount != maxNearReferrals || addresses[0][:7] != "10.0.0." || slices.Contains(addresses, members[0].Address) {
			t.Fatalf("the referrals are %v, of which %d are near; expected 16 present members, the first 8 in 10.0.0.0/24", addresses, nearCount)
		}
		counts[addresses[0]]++
	}
	for address, count := range counts {
		if mean := deviceCount / (memberCount/siteCount - 1); count > 2*mean {
			t.Errorf("%d devices prefer %s; expected about %d", count, address, mean)
		}
	}
}

func TestReferralsIncludeTheFewPublicMembers(t *testing.T) {
	members := []*model.Member{{Peer: model.Peer{Device: model.DeviceID{1}, Address: "192.0.2.1:7420"}}, {Peer: model.Peer{Device: model.DeviceID{2}, Address: "hq.example:7420"}}}
	for index := range 200 {
		members = append(members, &model.Member{Peer: model.Peer{Device: model.DeviceID{3, byte(index)}, Address: fmt.Sprintf("10.0.%d.%d:7420", index/20, index%20)}})
	}
	// The first device is behind a NAT in a site without members, and the second shares one with 20.
	for address, expectedCount := range map[string]int{"198.51.100.9:5000": 2, "10.0.1.99:7420": maxReferrals} {
		pong := &wire.ProxyPong{}
		referrals, nearCount := SelectReferrals(members, &model.Member{Peer: model.Peer{Device: model.DeviceID{9}, Address: address}})
		pong.Referrals, pong.NearCount = referrals, uint32(nearCount)
		AddReferrals(pong, []string{"203.0.113.1:7420"})
		first := pong.Referrals[:expectedCount]
		if len(pong.Referrals) != maxReferrals || !slices.Contains(first, members[0].Address) || !slices.Contains(first, members[1].Address) ||
			!slices.Contains(pong.Referrals, "203.0.113.1:7420") {
			t.Errorf("%s gets %q; expected both public members among the first %d, and the forwarded port", address, pong.Referrals, expectedCount)
		}
	}
}
