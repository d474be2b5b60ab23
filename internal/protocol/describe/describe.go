// Package describe collects what a job's group and its lease holders know about
// it, to explain a delay or a repeated execution. The reports need no quorum and prove nothing.
package describe

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// sendCount is the number of requests after which a device counts as silent.
const sendCount = 4

// Describer is one device's state machine for descriptions.
type Describer struct {
	env        *machine.Env
	makeReport func(model.JobKey) model.JobReport
	// collections has one entry for each call of Describe in progress; the caller bounds those.
	collections map[uint64]*collection
}

type collection struct {
	request     *wire.DescribeRequest
	description model.JobDescription
	done        func(model.JobDescription)
	sentCount   int
	timer       machine.Timer
}

// New returns an idle Describer that answers requests with makeReport.
func New(env *machine.Env, makeReport func(model.JobKey) model.JobReport) *Describer {
	return &Describer{env: env, makeReport: makeReport, collections: make(map[uint64]*collection)}
}

// Describe calls done once, when every device has replied or has had its time to.
func (d *Describer) Describe(key model.JobKey, done func(model.JobDescription)) {
	c := &collection{request: &wire.DescribeRequest{Key: key, ID: d.env.AllocateID()}, done: done}
	view := d.env.View
	if view == nil {
		d.finishCollection(c)
		return
	}
	group := view.GetGroup(key.GetShard())
	c.description = model.JobDescription{Epoch: view.Epoch, IntervalStart: group.IntervalStart}
	for _, member := range group.Members {
		c.description.Devices = append(c.description.Devices, model.DeviceReport{Peer: member.Peer, IsInGroup: true})
	}
	c.addDevice(&d.env.Self.Peer)
	d.collections[c.request.ID] = c
	d.sendRequests(c)
}

func (c *collection) findDevice(device model.DeviceID) int {
	return slices.IndexFunc(c.description.Devices, func(known model.DeviceReport) bool { return known.Peer.Device == device })
}

func (c *collection) addDevice(peer *model.Peer) (isNew bool) {
	isNew = c.findDevice(peer.Device) < 0
	if isNew {
		c.description.Devices = append(c.description.Devices, model.DeviceReport{Peer: *peer})
	}
	return isNew
}

func (d *Describer) sendRequests(c *collection) {
	c.sentCount++
	if c.sentCount > sendCount {
		d.finishCollection(c)
		return
	}
	for _, device := range c.description.Devices {
		if device.Report == nil {
			d.env.Send(&device.Peer, c.request)
		}
	}
	d.env.StartTimer(&c.timer, d.env.RoundTrip.GetBackoff(c.sentCount), func() { d.sendRequests(c) })
}

func (d *Describer) finishCollection(c *collection) {
	c.timer.Stop()
	delete(d.collections, c.request.ID)
	d.env.Emit(func() { c.done(c.description) })
}

// HandleMessage processes a message whose view is installed, and reports whether it belongs to a description.
func (d *Describer) HandleMessage(from *model.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.DescribeRequest:
		d.env.Send(from, &wire.DescribeReply{ID: message.ID, Report: d.makeReport(message.Key)})
	case *wire.DescribeReply:
		if c := d.collections[message.ID]; c != nil {
			d.addReport(c, from.Device, &message.Report)
		}
	default:
		return false
	}
	return true
}

func (d *Describer) addReport(c *collection, device model.DeviceID, report *model.JobReport) {
	index := c.findDevice(device)
	if index < 0 {
		return
	}
	c.description.Devices[index].Report = report
	workerID := report.Worker
	if report.LeaseMillis > 0 {
		workerID = report.Promised.Device
	}
	if _, worker := d.env.View.FindMember(workerID); worker != nil && c.addDevice(&worker.Peer) {
		d.env.Send(&worker.Peer, c.request)
	}
	if !slices.ContainsFunc(c.description.Devices, func(known model.DeviceReport) bool { return known.Report == nil }) {
		d.finishCollection(c)
	}
}
