package barrier

import (
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// sendResults answers served, which holds one request per device.
func (r *Runner) sendResults(served []request) {
	if r.env.IsCongested() && !r.tree.IsFlat() {
		r.sendResultsBySubtree(served)
		return
	}
	for _, waiting := range served {
		r.sendResult(waiting)
	}
}

func (r *Runner) sendResult(waiting request) {
	r.env.SendRedundantly(waiting.from, &wire.BarrierResult{Sequence: waiting.message.Sequence, Epoch: r.env.View.Epoch})
}

// sendResultsBySubtree sends the results of each subtree through one of their receivers. That costs
// a hop, but one datagram for each job would make the runner's backhaul the bottleneck of the mesh.
func (r *Runner) sendResultsBySubtree(served []request) {
	bundles := make(map[int]*wire.BarrierResults)
	var relays []*model.Peer
	var ordered []*wire.BarrierResults
	for _, waiting := range served {
		index, _ := r.env.View.FindMember(waiting.from.Device)
		if index < 0 {
			r.sendResult(waiting)
			continue
		}
		subtree := r.tree.GetSubtree(index)
		if bundles[subtree] == nil {
			bundles[subtree] = &wire.BarrierResults{Epoch: r.env.View.Epoch}
			relays, ordered = append(relays, waiting.from), append(ordered, bundles[subtree])
		}
		bundles[subtree].Answers = append(bundles[subtree].Answers, wire.BarrierAnswer{Device: waiting.from.Device, Sequence: waiting.message.Sequence})
	}
	for index, relay := range relays {
		r.env.Send(relay, ordered[index])
	}
}

// ForwardResults passes each of results on to its device, this one included.
func (c *Client) ForwardResults(results *wire.BarrierResults) {
	for _, answer := range results.Answers {
		if _, member := c.env.View.FindMember(answer.Device); member != nil {
			c.env.Send(&member.Peer, &wire.BarrierResult{Sequence: answer.Sequence, Epoch: results.Epoch})
		}
	}
}
