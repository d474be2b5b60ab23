package sim

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// drawFieldLinks adds shared backhauls, loss bursts or unequal round trips to some runs.
func (w *swarm) drawFieldLinks() {
	link, random := &w.link, w.random
	if random.drawChance(0.15) {
		link.siteCount, link.bitsPerSecond = drawChoice(random, 2, 3, 5), 20e6
		link.backhaul = backhaulProfile{bitsPerSecond: drawChoice[int64](random, 4e6, 10e6), queueTime: drawChoice(random, 5*time.Millisecond, 100*time.Millisecond)}
	}
	if random.drawChance(0.1) {
		link.lossBurstShare, link.lossBurstLength = drawChoice(random, 0.01, 0.05), w.tick/drawChoice[time.Duration](random, 20, 4)
	}
	if link.siteCount > 1 && random.drawChance(0.3) {
		link.siteDelays = []time.Duration{0, random.drawDuration(0, w.tick/8)}
	}
}

// signalCongestion keeps the mesh under a limit for a while. The few jobs of a run
// rarely cause one, and the protocol must be as safe with it as without.
func (w *swarm) signalCongestion() {
	signal := wire.CongestionSignal{RateLimit: drawChoice[uint32](w.random, 2000, 1e9), Backoff: uint8(w.random.IntN(wire.MaxCongestionBackoff + 1))}
	w.scheduleRepeatedly(4/w.tick.Seconds(), w.drawFaultLength(), func() { w.injectSignal(w.drawProcess(isJoined), signal) })
}

// signalSites makes polls go site by site for duration. The few jobs of a run rarely give the leader enough reports for that.
func (w *swarm) signalSites(duration time.Duration) {
	injectEverywhere := func() {
		for _, p := range slices.DeleteFunc(w.listReachableProcesses(), func(p *process) bool { return !isJoined(p) }) {
			w.injectSignal(p, wire.CongestionSignal{HasSites: true})
		}
	}
	injectEverywhere()
	w.scheduleRepeatedly(0.5/w.tick.Seconds(), duration, injectEverywhere)
}

// injectSignal delivers signal to p, which may be nil, as a leader's notice.
func (w *swarm) injectSignal(p *process, signal wire.CongestionSignal) {
	if p == nil || w.hasPhaseEnded() {
		return
	}
	// The version outranks every decision that a leader can have made by now.
	signal.Version = uint32(w.now / time.Millisecond)
	notice := &wire.CongestionNotice{Signal: signal, IsForRelay: true}
	p.scheduleCallback(0, func() {
		view := p.core.GetView()
		p.core.HandleEnvelope(&model.Peer{}, wire.Envelope{Epoch: view.Epoch, BranchHash: view.GetBranchHash(), Message: notice})
	})
}
