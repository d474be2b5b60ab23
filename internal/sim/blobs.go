package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"cepheid.example/ceres/internal/model"
)

// blobFetchTimeout is the time after which a fetch without a usable source fails.
const blobFetchTimeout = 2 * time.Second

var errBlobUnavailable = errors.New("no reachable source holds the blob")

func (d *device) hasBlob(ref model.BlobRef) bool {
	_, isPresent := d.blobs[ref.Digest]
	return isPresent
}

func (p *process) HasBlob(ref model.BlobRef) bool { return p.device.hasBlob(ref) }

func (p *process) IsDiskLow() bool { return !p.HasDiskSpace() }

// storeBlob adds a blob and makes sure that a collection is scheduled.
func (p *process) storeBlob(ref model.BlobRef) {
	s := p.simulation
	p.device.blobs[ref.Digest] = p.now
	if s.blobGracePeriod > 0 && !p.isCollectorScheduled {
		p.isCollectorScheduled = true
		p.scheduleCallback(s.blobGracePeriod/2, p.collectBlobs)
	}
}

// collectBlobs deletes the blobs that the core has not referenced for the grace period.
func (p *process) collectBlobs() {
	s, blobs := p.simulation, p.device.blobs
	referenced := p.core.ListReferencedBlobs()
	for digest, lastUse := range blobs {
		if _, isReferenced := referenced[digest]; isReferenced {
			blobs[digest] = p.now
		} else if p.now-lastUse >= s.blobGracePeriod && p.countUnsyncedSteps() == 0 {
			delete(blobs, digest)
		}
	}
	if p.isCollectorScheduled = len(blobs) > 0; p.isCollectorScheduled {
		p.scheduleCallback(s.blobGracePeriod/2, p.collectBlobs)
	}
}

// FetchBlobs fails a canceled fetch when the blob in transit would have arrived.
func (p *process) FetchBlobs(refs []model.BlobRef, sources []model.Peer, done func(error)) (cancel func()) {
	isCanceled := false
	if slices.ContainsFunc(refs, func(ref model.BlobRef) bool { return !p.HasBlob(ref) }) {
		p.runExclusively(func() { p.transferBlobs(refs, sources, &isCanceled, done) })
	} else {
		p.scheduleCallback(0, func() { done(nil) })
	}
	return func() { isCanceled = true }
}

// transferBlobs transfers one missing blob at a time. A transfer fails if its
// source is gone, cut off or without the blob when it ends. It must be called exclusively.
func (p *process) transferBlobs(refs []model.BlobRef, sources []model.Peer, isCanceled *bool, done func(error)) {
	s := p.simulation
	missingIndex := slices.IndexFunc(refs, func(ref model.BlobRef) bool { return !p.HasBlob(ref) })
	if missingIndex < 0 {
		p.scheduleExclusiveCallback(0, func() { done(nil) })
		return
	}
	ref := refs[missingIndex]
	if arrivalTime := p.blobArrivalTimes[ref.Digest]; arrivalTime > s.now {
		// Concurrent fetches of one blob share its transfer.
		p.scheduleExclusiveCallback(arrivalTime-s.now+time.Microsecond, func() { p.transferBlobs(refs, sources, isCanceled, done) })
		return
	}
	source := p.findBlobSource(ref, sources)
	if source == nil || !p.HasDiskSpace() {
		p.scheduleExclusiveCallback(s.random.drawDuration(s.link.roundTripTime, blobFetchTimeout+s.link.roundTripTime), func() {
			s.tracef("%s fails to fetch blob %x", p.device.name, ref.Digest[:4])
			done(errBlobUnavailable)
		})
		return
	}
	s.statistics.BlobBytes += int64(ref.Size)
	delay := s.reserveBlobTime(source.slot, int(ref.Size)) - s.now + 2*s.drawDelay(source.slot, p.device.slot)
	p.blobArrivalTimes[ref.Digest] = s.now + delay
	p.scheduleExclusiveCallback(delay, func() {
		if *isCanceled {
			done(context.Canceled)
			return
		}
		if !p.canFetchFrom(source, ref) {
			p.transferBlobs(refs, sources, isCanceled, done)
			return
		}
		s.tracef("%s fetches blob %x from %s", p.device.name, ref.Digest[:4], source.name)
		p.storeBlob(ref)
		if slices.ContainsFunc(refs, func(other model.BlobRef) bool { return !p.HasBlob(other) }) {
			p.transferBlobs(refs, sources, isCanceled, done)
		} else {
			done(nil)
		}
	})
}

func (p *process) findBlobSource(ref model.BlobRef, sources []model.Peer) *device {
	for index := range sources {
		for _, peer := range [...]*model.Peer{&sources[index], p.learnedPeers[sources[index].Device]} {
			if peer == nil {
				continue
			}
			if source := p.simulation.findDestination(peer); source != nil && p.canFetchFrom(source, ref) {
				return source
			}
		}
	}
	return nil
}

func (p *process) canFetchFrom(source *device, ref model.BlobRef) bool {
	s, local := p.simulation, p.device.slot
	return source.process != nil && !source.process.isPaused() && source.hasBlob(ref) &&
		s.isConnected(source.slot, local) && s.isConnected(local, source.slot)
}
