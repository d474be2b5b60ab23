package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

func (d *fakeDevice) PrepareDeparture(context.Context) (int, error) {
	return d.GetStatus().DepartingShards, nil
}

// LeavePermanently makes every unsynced shard wait for its new group.
func (d *fakeDevice) LeavePermanently(context.Context) error {
	d.update(func() { d.status.HasLeft, d.status.DepartingShards = true, d.status.UnsyncedShards })
	return nil
}

func (d *fakeDevice) ChangeRole(role node.Role) error {
	d.update(func() { d.status.HasLeft, d.status.IsAttached = false, role == node.RoleAttached })
	return nil
}

// requireWaitingLeave interrupts a request to leave, which must not have been answered.
func (f *fixture) requireWaitingLeave() {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), 300*time.Millisecond)
	defer cancel()
	if _, err := f.client.LeaveMesh(ctx); !errors.Is(err, context.DeadlineExceeded) {
		f.Fatalf("LeaveMesh returned %v; expected it to wait", err)
	}
}

func TestLeaveWaitsForTheOutboxAndThenClosesIt(t *testing.T) {
	f := newFixture(t)
	target := "/v1/outbox/a?program=" + testProgram.Digest
	f.sendRequest("PUT", target, "input", 201)
	f.requireWaitingLeave()
	if f.device.GetStatus().HasLeft {
		t.Fatal("the device has left with a queued job")
	}
	f.sendRequest("DELETE", "/v1/outbox/a", "", 204)
	for range 2 { // The first response may be lost.
		f.sendRequest("POST", "/v1/leave", "", 200)
	}
	for _, refusal := range []response{f.sendRequest("PUT", target, "input", 503), f.sendRequest("POST", "/v1/sheets?queue=true", "site,item,quantity\n", 503)} {
		if code := refusal.getError().Code; code != client.CodeNotMember {
			t.Errorf("queueing after the departure gives %s; expected %s", code, client.CodeNotMember)
		}
	}
}

func TestLeaveWaitsForShardsBeforeAndAfterTheViewChange(t *testing.T) {
	f := newFixture(t)
	for _, hasLeft := range []bool{false, true} {
		f.device.update(func() {
			f.device.status.UnsyncedShards, f.device.status.DepartingShards = 2, 1
			if hasLeft {
				f.device.status.DepartingShards = 0
			}
		})
		obstacle, err := f.server.advanceLeave(t.Context())
		if obstacle == nil || err != nil || f.device.GetStatus().HasLeft != hasLeft {
			t.Fatalf("advanceLeave returned %v and %v; expected an obstacle with HasLeft %t", obstacle, err, hasLeft)
		}
		f.requireWaitingLeave()
	}
	f.device.update(func() { f.device.status.DepartingShards = 0 })
	f.sendRequest("POST", "/v1/leave", "", 200)
}

func TestLeaveNamesADeviceWithoutSpace(t *testing.T) {
	f, device := newFixture(t), model.DeviceID{0xab, 0xcd, 0xef, 0x01}
	for _, hasLeft := range []bool{false, true} {
		f.device.update(func() {
			f.device.status.HasLeft, f.device.status.DepartingShards, f.device.status.DepartureLowDiskDevices = hasLeft, 1, []model.DeviceID{device}
		})
		const expected = "too few have disk space (device abcdef01,"
		obstacle, err := f.server.advanceLeave(t.Context())
		if obstacle == nil || err != nil || !strings.Contains(obstacle.Message, expected) {
			t.Errorf("with HasLeft %t, advanceLeave returned %v and %v; expected an obstacle with %q", hasLeft, obstacle, err, expected)
		}
	}
}

func TestStalledOutboxUploadDoesNotDelayLeave(t *testing.T) {
	for method, target := range map[string]string{"PUT": "/v1/outbox/a?program=" + testProgram.Digest, "POST": "/v1/sheets?queue=true"} {
		f := newFixture(t)
		body, bodyWriter := io.Pipe()
		request, err := http.NewRequestWithContext(t.Context(), method, f.client.GetBaseURL()+target, body)
		requireNoError(t, err)
		request.Header.Set("Authorization", "Bearer "+f.token)
		request.Header.Set("Expect", "100-continue") // The first write then returns only once the handler reads.
		statusCodes := make(chan int, 1)
		go func() {
			defer close(statusCodes)
			if received, err := http.DefaultTransport.RoundTrip(request); err == nil {
				defer received.Body.Close()
				statusCodes <- received.StatusCode
			}
		}()
		_, err = io.WriteString(bodyWriter, "site,item,quantity\n")
		requireNoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		_, err = f.client.LeaveMesh(ctx)
		cancel()
		requireNoError(t, errors.Join(err, bodyWriter.Close()))
		if statusCode := <-statusCodes; statusCode != http.StatusServiceUnavailable {
			t.Errorf("%s %s ends with status %d after the departure; expected 503", method, target, statusCode)
		}
	}
}

func TestLeaveIsRefusedBesideSupersededOutcomes(t *testing.T) {
	f := newFixture(t)
	f.device.update(func() { f.device.status.Superseded.Count = 1 })
	f.sendRequest("POST", "/v1/leave", "", 400)
	f.device.update(func() { f.device.status.Superseded.Count = 0 })
	f.sendRequest("POST", "/v1/leave", "", 200)
}
