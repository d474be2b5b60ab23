package sim

import (
	"cmp"
	"errors"
	"time"

	"cepheid.example/ceres/internal/node/proxy"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
	"cepheid.example/ceres/internal/verify/history"
)

// The functions of this file do for the runs on attached devices (O8) what package node does.

var errWorkersBusy = errors.New("the simulated attached device is busy")

// isGuest makes every third attached device one that may run only its own jobs.
func (target *slot) isGuest() bool { return target.isAttached && target.host%3 == 0 }

// getOffer returns the capacity of the member with the same index.
func (a *attachment) getOffer() model.WorkerOffer {
	e := &a.simulation.executor
	if !e.hasAttachedWorkers {
		return model.WorkerOffer{}
	}
	workerCount, speed := e.getCapacity(a.device.slot)
	return model.WorkerOffer{Workers: workerCount, Speed: speed, Platform: e.getPlatform(a.device.slot)}
}

// offerWorker passes the offer of a ping to the core. Outside the region, attached devices have a subnet of their own, so their slot gives the site.
func (p proxyService) offerWorker(from *model.Peer, ping *wire.ProxyPing) {
	if devices := p.simulation.devicesByID[from.Device]; ping.Worker.Speed != 0 && len(devices) > 0 {
		source := devices[0].slot
		p.core.OfferWorker(from, proxy.SelectOffer(ping, &wire.ProxyPong{IsGuest: source.isGuest(), IsNear: source.site == p.device.slot.site}))
	}
}

func (p *process) ExecuteAttached(worker *model.Peer, job *model.Job, done func(*model.Outcome, error)) func() {
	if view := p.core.GetView(); view.Policy.IsFaultyWorker(worker.Device) {
		p.fail("faulty-worker-runs", "%s lends %s to a device that its view %d lists as faulty", p.device.name, job.ID, view.Epoch)
	}
	if p.requester == nil {
		p.requester = proxy.NewRequester(p, p.random.Uint64()>>1)
	}
	var outcome *model.Outcome
	call := &proxy.Call{MakeRequest: func() []byte {
		return wire.ProxyRequestFormat.Append(nil, &wire.ProxyRequest{Operation: wire.ProxyRun, Job: *job})
	}}
	call.OnResponse = func(from *model.Peer, encoded []byte) (interrupt func()) {
		var executionID [16]byte
		p.random.fillBytes(executionID[:])
		var err error
		if outcome, err = proxy.DecodeRun(encoded, executionID); err != nil || outcome.OutputRef.IsInline() {
			call.Finish(err)
			return nil
		}
		return p.FetchBlobs([]model.BlobRef{outcome.OutputRef}, []model.Peer{*from}, call.Finish)
	}
	call.OnDone = func(err error) {
		if err != nil {
			outcome = nil
		}
		done(outcome, err)
	}
	p.requester.StartCall(new(*worker), call)
	return call.Cancel
}

// StartPing implements proxy.Service. An attached device is no proxy.
func (*attachment) StartPing(*model.Peer, *wire.ProxyPing, func(*wire.ProxyPong)) {}

// StartRequest implements proxy.Service for wire.ProxyRun.
func (a *attachment) StartRequest(from *model.Peer, encoded []byte, respond func([]byte)) (release func()) {
	request, err := wire.ProxyRequestFormat.Decode(encoded)
	if err != nil {
		a.fail("undecodable-message", "%s cannot decode a request: %v", a.device.name, err)
		return func() {}
	}
	job, isReleased := &request.Job, false
	isOwn := job.Origin.Device == a.device.id
	if a.device.slot.isGuest() && !isOwn {
		a.fail("guest-runs-other-job", "the guest %s is asked to run %s, which another device has submitted", a.device.name, job.ID)
	}
	if a.executionCount >= int(a.getOffer().Workers) && !isOwn {
		respond(proxy.EncodeRun(nil, errWorkersBusy))
		return func() {}
	}
	a.executionCount++
	finish := func(outcome *model.Outcome, err error) {
		a.executionCount--
		if err == nil && !outcome.OutputRef.IsInline() {
			a.storeBlob(outcome.OutputRef)
		}
		if !isReleased {
			respond(proxy.EncodeRun(outcome, err))
		}
	}
	var cancel func()
	cancel = a.FetchBlobs(job.ListBlobs(), []model.Peer{*from}, func(err error) {
		if err != nil || isReleased {
			finish(nil, cmp.Or(err, errRunCancelled))
		} else {
			cancel = a.runJob(job, nil, finish)
		}
	})
	return func() {
		isReleased = true
		cancel()
	}
}

// submitForDevice copies the blobs of the request's job, except an input that the device runs itself.
func (p proxyService) submitForDevice(from *model.Peer, request *wire.ProxyRequest, done func(model.Answer)) (release func()) {
	wait, job, isReleased := time.Duration(request.WaitMillis)*time.Millisecond, &request.Job, false
	var cancel func()
	copyBlobs := func(refs []model.BlobRef, submit func() func()) {
		cancel = p.FetchBlobs(refs, []model.Peer{*from}, func(err error) {
			switch {
			case isReleased:
			case err != nil:
				done(model.Answer{Cause: model.CauseDiskFull}) // or any other cause that another member may lack
			default:
				for _, ref := range refs {
					p.storeBlob(ref) // The driver pins it.
				}
				cancel = submit()
			}
		})
	}
	submitCopy := func() { copyBlobs(job.ListBlobs(), func() func() { return p.core.Submit(job, wait, done) }) }
	if request.Worker.Workers == 0 || job.Spec.Input.IsInline() || p.HasBlob(job.Spec.Input) {
		submitCopy()
	} else {
		copyBlobs([]model.BlobRef{job.Spec.Program}, func() func() {
			return p.core.SubmitToOrigin(job, from, request.Worker, wait, func(answer model.Answer) {
				if answer.Cause == model.CausePayloadLost {
					p.scheduleCallback(0, submitCopy)
				} else {
					done(answer)
				}
			})
		})
	}
	return func() {
		isReleased = true
		cancel()
	}
}

// runGuestOfSavedJob has a guest submit the ID of a saved job, with a large input, while that job's lease lapses (O8).
func runGuestOfSavedJob(s *simulation) {
	s.tuning.ShardCount = 1
	s.executor = executorProfile{workerCount: 1, maxRunTime: time.Millisecond, hasAttachedWorkers: true}
	s.formMesh(cmp.Or(s.options.DeviceCount, 5))
	guest := s.addAttachedSlot(s.slots[0])
	for !guest.isGuest() {
		guest = s.addAttachedSlot(s.slots[0])
	}
	s.attachedSlots = []*slot{guest}
	s.startNewDevice(guest)
	s.runFor(5 * time.Second)
	holder, job := s.slots[1].device, s.createJob()
	if s.findProxy(guest.device.process) == holder {
		holder = s.slots[2].device
	}
	holder.process.executorPausedUntil = s.now + time.Hour
	s.requestAnswer(holder.process, job, s.createPayload(job, sharedProgram, 8), 0)
	s.crashDevice(holder)
	s.runFor(s.tuning.LeaseDuration - s.random.drawDuration(0, s.tuning.LeaseDuration/2))
	s.requestAnswer(guest.device.process, job, s.createPayload(job, sharedProgram, 512<<10), history.CommitTimeout)
	s.stopAttachedDevices()
	s.verifyProgress()
}
