package sim

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"cepheid.example/ceres/internal/model"
)

// The functions of this file model the three ways in which a node meets flipped bits.

// blobVerificationDelay is the time from a node's start to its first check of the blobs that its records need.
const blobVerificationDelay = 20 * time.Second

var exemptionPayloadLost = defineExemption("payload-lost")

var errBlobDamaged = errors.New("the program or input is damaged")

// damageStore makes a checksum fail. The node discards its store and blobs, and
// starts again under a new device ID with its old key.
func (s *simulation) damageStore(d *device) {
	s.tracef("%s finds its store damaged", d.name)
	renewed := s.createDevice(d.slot, newImage())
	renewed.key = d.key
	s.startDevice(renewed)
}

// damageLogTail restarts d with the store of its backup, because damage at the end of the
// log looks like an interrupted write. Unlike a restored image, the blobs stay as they are.
func (s *simulation) damageLogTail(d *device) {
	s.crashDevice(d)
	s.tracef("%s loses the log since its backup", d.name)
	for digest := range d.backup.blobs {
		if _, isKept := d.blobs[digest]; !isKept {
			s.damageCounts[digest]++
		}
	}
	d.disk, s.hasLostDisk, s.hasOldDisk[d.id] = d.backup.disk.clone(), true, true
	s.startDevice(d)
}

func (s *simulation) damageRandomBlob(d *device) {
	digests := slices.SortedFunc(maps.Keys(d.blobs), func(a, b model.Digest) int { return bytes.Compare(a[:], b[:]) })
	if len(digests) > 0 {
		s.damageBlob(d, drawChoice(s.random, digests...))
	}
}

// damageBlob corrupts a file of d. The node notices only when it opens it.
// The fault assumption is that a run damages fewer copies of a blob than a majority of a group.
func (s *simulation) damageBlob(d *device, digest model.Digest) {
	if s.damageCounts[digest] >= s.groupSize/2 {
		return
	}
	s.tracef("%s has a damaged blob %x", d.name, digest[:4])
	d.damagedBlobs[digest] = true
	s.damageCounts[digest]++
}

func (d *device) hasIntactBlob(ref model.BlobRef) bool {
	return d.hasBlob(ref) && !d.damagedBlobs[ref.Digest]
}

// openBlob verifies the file of ref and reports whether it is intact. It deletes a damaged one and tells the core.
func (p *process) openBlob(ref model.BlobRef) bool {
	d := p.device
	if d.hasBlob(ref) && d.damagedBlobs[ref.Digest] {
		p.tracef("%s finds blob %x damaged", d.name, ref.Digest[:4])
		delete(d.blobs, ref.Digest)
		p.scheduleCallback(0, p.core.RestoreBlobs)
	}
	delete(p.unverifiedBlobs, ref.Digest)
	return d.hasBlob(ref)
}

// isPayloadLost reports whether damage keeps job from committing. That is so if a record lacks a lost blob, and
// every majority of the group has such a record above each complete one, so that J2 can only select the former.
func (s *simulation) isPayloadLost(job *trackedJob) bool {
	if len(s.damageCounts) == 0 || s.hasCommittedCopy(job) {
		return false
	}
	group := s.latestView.GetGroup(job.key.GetShard())
	records := map[*device]*model.Record{}
	for _, p := range s.listReachableProcesses() {
		if record := p.device.readRecord(job.key); record != nil && !record.IsCommitted || group.FindDevice(p.device.id) >= 0 {
			records[p.device] = record
		}
	}
	// A blob is lost if a copy was damaged, and neither a group member nor a device whose record lists it has an intact one.
	isBlobLost := func(ref model.BlobRef) bool {
		for d, record := range records {
			if d.hasIntactBlob(ref) && (group.FindDevice(d.id) >= 0 || slices.Contains(record.ListBlobs(), ref)) {
				return false
			}
		}
		return s.damageCounts[ref.Digest] > 0
	}
	var complete []*model.Record
	incomplete := map[model.DeviceID]*model.Record{}
	for d, record := range records {
		switch {
		case record == nil:
		case slices.ContainsFunc(record.ListBlobs(), isBlobLost):
			incomplete[d.id] = record
		default:
			complete = append(complete, record)
		}
	}
	isLost := len(incomplete) > 0 && !slices.ContainsFunc(complete, func(record *model.Record) bool {
		usable := group.GetFullMask()
		for position, member := range group.Members {
			if incomplete[member.Device].Supersedes(record) {
				usable &^= 1 << position
			}
		}
		return group.IsMajority(usable)
	})
	return s.applyExemption(exemptionPayloadLost, isLost)
}
