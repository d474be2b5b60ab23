package sim

import (
	"slices"
	"time"
)

// The functions of this file model backups and images of a data directory.

// backUpDevice saves the image that rollBackDevice restores. An undetected image of a one-member
// view is a quorum by itself, so only the episodes use one.
func (s *simulation) backUpDevice(d *device) {
	if d.process == nil {
		return
	}
	if view := d.process.core.GetView(); view != nil && len(view.Members) > 1 {
		s.tracef("%s is backed up in epoch %d", d.name, view.Epoch)
		backup := d.clone()
		d.backup = &backup
	}
}

// keepFirstImage saves the image of the device of p, which has just become a member, unless it has one.
func (p *process) keepFirstImage() {
	if d := p.device; p.simulation.keepsFirstImages && d.firstImage == nil {
		p.scheduleCallback(0, func() { d.firstImage = new(d.clone()) })
	}
}

// rollBackDevice restarts d from an undetected image of its backup, which must exist.
func (s *simulation) rollBackDevice(d *device) { s.restoreImage(d, d.backup, false) }

// restoreImage restarts d from content. The driver detects a restore of files, but not one of disk blocks.
func (s *simulation) restoreImage(d *device, content *image, isDetected bool) {
	s.crashDevice(d)
	s.tracef("%s is restored from a backup (detected: %t)", d.name, isDetected)
	d.image, d.isCopy, s.hasOldDisk[d.id] = content.clone(), isDetected, true
	s.startDevice(d)
}

// cloneImage starts content, an image of original, in a new slot under the same device ID.
func (s *simulation) cloneImage(original *device, content *image) {
	copied := &device{name: original.name + "'", id: original.id, key: original.key, slot: s.addSlot(), image: content.clone()}
	copied.slot.device, s.hasMovedDevice, s.hasOldDisk[copied.id] = copied, true, true
	s.devicesByID[copied.id] = append(s.devicesByID[copied.id], copied)
	s.startDevice(copied)
}

// isRecovering reports whether a mild recovery step may be in progress, whose premise is that no running disk is old.
func (w *swarm) isRecovering() bool {
	return w.hasRelayedStep || slices.ContainsFunc(w.recovering, func(p *process) bool { return !p.isStopped })
}

// mayRollBack enforces the fault assumption of V5 and C3 for undetected old disks in its
// strictest form: in a whole fault phase, only one device ID runs from an old disk.
func (w *swarm) mayRollBack(d *device) bool {
	return !d.isDestroyed && !w.isRecovering() && !w.restoresFiles && (len(w.hasOldDisk) == 0 || w.hasOldDisk[d.id])
}

// rollBack restores an old disk of d, if the run allows that. It allows any number of detected ones.
func (w *swarm) rollBack(d *device) {
	switch content := drawChoice(w.random, d.backup, d.backup, d.firstImage); {
	case w.restoresFiles && !w.isRecovering() && !d.isDestroyed && content != nil:
		w.restoreImage(d, content, true)
	case d.backup != nil && w.mayRollBack(d):
		drawChoice(w.random, w.rollBackDevice, w.rollBackDevice, w.damageLogTail)(d)
	}
}

// restoreOldImages starts undetected first images of a minority, the founder's one-member view included, within
// range of the running mesh: in place of devices that the mesh has evicted, or as clones of one device.
func (w *swarm) restoreOldImages() {
	if !w.restoreMesh() {
		return
	}
	devices := w.listReachableDevices()
	maxCount := len(devices) - getClearMajoritySize(len(w.latestView.Members))
	devices = slices.DeleteFunc(devices, func(d *device) bool { return d.firstImage == nil || d.isRevoked }) // No member answers a revoked image.
	if maxCount < 1 || len(devices) == 0 {
		return
	}
	if w.random.drawChance(0.3) {
		shuffleSlice(w.random, devices)
	}
	devices = devices[:min(len(devices), 1+w.random.IntN(maxCount))]
	w.tracef("EPISODE restores the first images of %s", w.formatSlots(w.selectDevices(devices...)))
	restore := func(d *device) { w.restoreImage(d, d.firstImage, false) }
	if original := devices[0]; w.random.drawChance(0.3) {
		content := original.firstImage
		restore = func(*device) { w.cloneImage(original, content) }
	} else {
		for _, d := range devices {
			w.crashDevice(d)
		}
		if !w.verifyMesh() {
			return
		}
		// After several minutes the views no longer list the devices.
		w.runFor(drawChoice(w.random, 0, 0, 0, 8*time.Minute))
	}
	for _, d := range devices {
		w.schedule(w.random.drawDuration(0, drawChoice(w.random, 0, w.tick)), func() { restore(d) })
	}
	w.startClients(8 * w.tick)
	w.runFor(8 * w.tick)
}
