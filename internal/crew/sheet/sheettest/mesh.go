// Package sheettest provides in-memory devices for the tests of package sheet and its users.
package sheettest

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"cepheid.example/ceres/internal/crew/event/eventtest"
	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

// Header starts a sheet, and the output of tally.
const Header = "site,item,quantity,unit\n"

// Mesh adds members to an [eventtest.Mesh]. Its tally accepts only a sheet in the form of tally's output.
type Mesh struct {
	*eventtest.Mesh
	Policy model.Policy
	// OtherMemberCount adds members that answer no query, as far as the size of the view is concerned.
	OtherMemberCount int

	mutex   sync.Mutex
	devices []*Device
	epoch   model.Epoch
}

// NewMesh returns a mesh without devices that keeps its jobs in jobs.
func NewMesh(jobs *eventtest.Mesh) *Mesh {
	jobs.RunProgram = func(_ model.Spec, input []byte) *model.Outcome { return RunTally(string(input)) }
	return &Mesh{Mesh: jobs, epoch: 1}
}

// RunTally returns the outcome of this mesh's tally. The quantities may be titled stock. A first
// line "#TEXT" becomes the line "tally: TEXT" of stderr, which is how tally reports dates and references.
func RunTally(content string) *model.Outcome {
	var stderr string
	content = strings.ReplaceAll(strings.TrimPrefix(content, "\ufeff"), "\r\n", "\n")
	if strings.Contains(content, ",stock,") {
		stderr, content = string(supply.KindStock), strings.Replace(content, ",stock,", ",quantity,", 1)
	}
	if line, rest, _ := strings.Cut(content, "\n"); strings.HasPrefix(line, "#") {
		stderr, content = stderr+"tally: "+line[1:]+"\n", rest
	}
	totals, err := supply.ParseTotals([]byte(content))
	if strings.Contains(strings.TrimSpace(content), "\n\n") {
		err = errors.New("the table has an empty line")
	}
	if err != nil {
		return &model.Outcome{ExitCode: 1, Stderr: []byte("tally: " + err.Error() + "\n")}
	}
	var output bytes.Buffer
	_ = supply.WriteTotals(&output, totals) // a buffer takes any write
	outcome := eventtest.MakeOutcome(output.Bytes())
	outcome.Stderr = []byte(stderr)
	return outcome
}

// Device is a member. While it is cut off, its requests fail and it answers no query.
type Device struct {
	*Mesh
	ID model.DeviceID

	absentSince model.Epoch
	isInView    bool
	responder   atomic.Pointer[func(string) bool]
}

// AddDevice returns a new member.
func (m *Mesh) AddDevice() *Device {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.epoch++
	m.devices = append(m.devices, &Device{Mesh: m, ID: model.DeviceID{byte(len(m.devices) >> 8), byte(len(m.devices))}, isInView: true})
	return m.devices[len(m.devices)-1]
}

// SetCutOff changes the view.
func (d *Device) SetCutOff(isCutOff bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.epoch++
	d.absentSince, d.isInView = map[bool]model.Epoch{true: d.epoch}[isCutOff], d.isInView || !isCutOff
}

// LeaveView removes a device that is cut off from the view, as a resize does.
func (d *Device) LeaveView() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.epoch++
	d.isInView = false
}

func (d *Device) isCutOff() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.absentSince != 0
}

// Submit fails while the device is cut off.
func (d *Device) Submit(ctx context.Context, submission node.Submission) (model.Answer, model.Spec, error) {
	if d.isCutOff() {
		return model.Answer{Cause: model.CauseNoMajority}, model.Spec{}, nil
	}
	return d.Mesh.Submit(ctx, submission)
}

// Get fails while the device is cut off.
func (d *Device) Get(ctx context.Context, id string, wait time.Duration) (model.Answer, error) {
	if d.isCutOff() {
		return model.Answer{Cause: model.CauseNoMajority}, nil
	}
	return d.Mesh.Get(ctx, id, wait)
}

// ListPage fails while the device is cut off.
func (d *Device) ListPage(ctx context.Context, filter model.ListFilter, from model.JobKey) (model.ListPage, error) {
	if d.isCutOff() {
		return model.ListPage{Cause: model.CauseNoMajority}, nil
	}
	return d.Mesh.ListPage(ctx, filter, from)
}

// GetStatus returns the device's ID, and whether it is connected.
func (d *Device) GetStatus() node.Status {
	status := model.Status{Device: d.ID, IsMember: true, HasMajority: !d.isCutOff()}
	for _, member := range d.GetView().Members {
		if !member.IsAbsent() {
			status.MemberCount++
		}
	}
	return node.Status{Status: status, HasDiskSpace: true}
}

func (d *Device) ReadView(context.Context) (node.View, error) { return d.GetView(), nil }

// GetView lists the devices that are cut off as absent.
func (d *Device) GetView() node.View {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	view := node.View{Epoch: d.epoch, Policy: d.Policy}
	for _, other := range d.devices {
		if other.isInView {
			view.Members = append(view.Members, &model.Member{Peer: model.Peer{Device: other.ID}, AbsentSince: other.absentSince})
		}
	}
	for index := range d.OtherMemberCount {
		view.Members = append(view.Members, &model.Member{Peer: model.Peer{Device: model.DeviceID{0xff, byte(index >> 8), byte(index)}}, AbsentSince: 1})
	}
	return view
}

// ReplaceDeviceID fails, as on any member.
func (*Device) ReplaceDeviceID() error { return errors.ErrUnsupported }

func (*Device) IsAttached() bool { return false }

func (*Device) SetAnswersQueries(bool) {}

// SetQueryResponder keeps the function.
func (d *Device) SetQueryResponder(objectsTo func(string) bool) { d.responder.Store(&objectsTo) }

// QueryMembers asks each device that is connected.
func (d *Device) QueryMembers(_ context.Context, query model.Query) (model.QueryResult, error) {
	d.mutex.Lock()
	devices := slices.Clone(d.devices)
	d.mutex.Unlock()
	result := model.QueryResult{Objections: map[model.DeviceID]bool{}}
	for _, other := range devices {
		if objectsTo := other.responder.Load(); !other.isCutOff() && !d.isCutOff() {
			result.Objections[other.ID] = objectsTo == nil || (*objectsTo)(query.Text)
		}
	}
	return result, nil
}
