package sim

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/history"
)

// episodes are faults that outlast the 60 s of P4. One may follow the fault phase of a swarm run, while some devices are still off.
var episodes = []struct {
	probability float64
	run         func(*swarm)
}{
	{0.3, (*swarm).verifyWithoutMinority},
	{0.1, (*swarm).confineFaults},
}

func (w *swarm) runEpisode() {
	choice := w.random.Float64()
	for _, episode := range episodes {
		if choice -= episode.probability; choice < 0 {
			next := *w
			next.phase = w.faultPhase
			episode.run(&next)
			w.stopFaults()
			return
		}
	}
}

// drawMinority returns the slots of fewer than half as many devices as the latest view has members.
func (w *swarm) drawMinority() slotFilter {
	budget := (len(w.latestView.Members) - 1) / 2
	return w.selectSlots(func(candidate *slot) bool {
		if budget == 0 || candidate.device == nil || !w.random.drawChance(0.4) {
			return false
		}
		budget--
		return true
	})
}

// verifyWithoutMinority demands progress while a minority stays stopped or cut off, in one direction or both.
func (w *swarm) verifyWithoutMinority() {
	side := w.drawMinority()
	w.cutOffMinority(side, 10*history.CommitTimeout)
	for _, d := range w.listDevices() {
		if !side.matches(d.slot) {
			w.startDevice(d)
		}
	}
	if w.random.drawChance(0.3) {
		w.startClients(5 * w.tick)
		w.runFor(5 * w.tick)
	}
	w.verifyProgress()
}

// confineFaults confines frequent or lasting faults to a minority, so that watchDeadlines judges P4 while they go on.
func (w *swarm) confineFaults() {
	const loadDuration = 20 * time.Second
	duration := loadDuration + history.CommitTimeout + 5*time.Second
	w.startStoppedDevices()
	side := w.drawMinority()
	w.tracef("EPISODE confines faults to %s", w.formatSlots(side))
	w.maxFaultLength = drawChoice(w.random, 2*w.tick, 6*w.tick, 15*w.tick, 2*duration)
	w.faultEndTime = w.now + duration
	faults := []func(*device){
		w.crashBriefly, w.restartDevice, w.pauseDevice, w.leaveBriefly, w.slowDownDisk,
		func(d *device) { w.pauseWorkers(d, w.drawFaultLength()) },
		func(d *device) { w.cutOffMinority(w.selectDevices(d), w.drawFaultLength()) },
		func(*device) { w.cutOffMinority(side, w.drawFaultLength()) },
	}
	shuffleSlice(w.random, faults)
	faults = faults[:drawChoice(w.random, 1, 1, 2, len(faults))]
	w.scheduleRepeatedly(drawChoice(w.random, 0.1, 0.3, 1)/w.tick.Seconds(), duration, func() {
		if victims := slices.DeleteFunc(w.listDevices(), func(d *device) bool { return !side.matches(d.slot) }); len(victims) > 0 {
			drawChoice(w.random, faults...)(drawChoice(w.random, victims...))
		}
	})
	w.startClients(loadDuration)
	w.runFor(duration)
}
