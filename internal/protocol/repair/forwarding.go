package repair

import (
	"maps"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// An isolated device has left the view, but may have the only coverage of a shard. A member that still
// reaches it forwards the messages of a catch-up (C10). They count exactly as if they had come directly.

const (
	// forwardingLifetime is how long an isolated device, or an offer to forward to it, is remembered. It spans several join requests.
	forwardingLifetime = 30 * time.Second
	// maxForwardingEntries bounds isolatedDevices and routes.
	maxForwardingEntries = 4096
	// At each heartbeat a member offers up to maxOfferedSources devices to up to maxOfferReceivers members.
	maxOfferedSources = 16
	maxOfferReceivers = 16
)

// route is a path to source. forwarder is nil for a direct one.
type route struct {
	source    model.Peer
	forwarder *model.Peer
	expiresAt time.Duration
}

type routeTable map[model.DeviceID]route

func (t routeTable) addRoute(source model.Peer, forwarder *model.Peer, now time.Duration) {
	if _, isKnown := t[source.Device]; isKnown || len(t) < maxForwardingEntries {
		t[source.Device] = route{source, forwarder, now + forwardingLifetime}
	}
}

// findRoute returns the entry of device in table, unless that has expired or device is a present member.
func (r *Repair) findRoute(table routeTable, device model.DeviceID) (route, bool) {
	entry, isKnown := table[device]
	return entry, isKnown && r.env.Now() < entry.expiresAt && r.env.View.FindPresentMember(device) == nil
}

// ObserveRound offers the isolated devices that this member reaches to the groups of the blocked shards of call.
func (r *Repair) ObserveRound(call *wire.Call) {
	if call.Kind != wire.CallHeartbeat {
		return
	}
	for _, table := range [...]routeTable{r.isolatedDevices, r.routes} {
		maps.DeleteFunc(table, func(_ model.DeviceID, entry route) bool { return r.env.Now() >= entry.expiresAt })
	}
	if len(r.isolatedDevices) == 0 || len(call.BlockedShards) == 0 || !r.env.HasQuorum() {
		return
	}
	offer, receivers := &wire.ForwardingOffer{}, map[model.DeviceID]*model.Peer{}
	for _, device := range r.sampleDevices(slices.Collect(maps.Keys(r.isolatedDevices)), maxOfferedSources) {
		offer.Sources = append(offer.Sources, r.isolatedDevices[device].source)
	}
	for _, id := range call.BlockedShards {
		if int(id) < len(r.shards) {
			for _, member := range r.env.View.GetGroup(id).Members {
				receivers[member.Device] = &member.Peer
			}
		}
	}
	for _, device := range r.sampleDevices(slices.Collect(maps.Keys(receivers)), maxOfferReceivers) {
		r.env.Send(receivers[device], offer)
	}
}

// sampleDevices returns up to count random elements of devices. The result does not depend on their order.
func (r *Repair) sampleDevices(devices []model.DeviceID, count int) []model.DeviceID {
	slices.SortFunc(devices, model.DeviceID.Compare)
	r.env.Random.Shuffle(len(devices), func(left, right int) { devices[left], devices[right] = devices[right], devices[left] })
	return devices[:min(len(devices), count)]
}

// ObserveIsolatedDevice records that device has reported its isolation directly to this one.
func (r *Repair) ObserveIsolatedDevice(device *model.Peer) {
	r.isolatedDevices.addRoute(*device, nil, r.env.Now())
}

func (r *Repair) handleForwardingOffer(from *model.Peer, offer *wire.ForwardingOffer) {
	for _, source := range offer.Sources {
		if _, isDirect := r.findRoute(r.isolatedDevices, source.Device); isDirect {
			r.routes.addRoute(source, nil, r.env.Now())
		} else {
			r.routes.addRoute(source, from, r.env.Now())
		}
	}
}

// chooseIsolatedSource returns a member of an uncovered interval that has a route and for which isUsable is true, or nil.
func (r *Repair) chooseIsolatedSource(s *shard, isUsable func(model.DeviceID) bool) *model.Peer {
	for _, gap := range slices.Backward(s.state.Gaps) {
		for _, device := range gap.Devices {
			if entry, hasRoute := r.findRoute(r.routes, device); hasRoute && isUsable(device) {
				return &entry.source
			}
		}
	}
	return nil
}

// findNextHop returns the member that forwards to source, or else source.
func (r *Repair) findNextHop(source *model.Peer) *model.Peer {
	if entry, hasRoute := r.findRoute(r.routes, source.Device); hasRoute && entry.forwarder != nil {
		return entry.forwarder
	}
	return source
}

// sendThrough sends message to destination through nextHop, which may be destination itself.
func (r *Repair) sendThrough(nextHop, destination *model.Peer, message wire.Message, isExpedited bool) {
	if nextHop.Device != destination.Device {
		origin := r.env.Self.Peer
		envelope := wire.Envelope{Epoch: r.env.View.Epoch, BranchHash: r.env.View.GetBranchHash(), Message: message}
		message = &wire.ForwardedMessage{Origin: origin, Destination: destination.Device, Envelope: string(wire.AppendEnvelope(nil, &origin, envelope))}
	}
	r.env.SendBulk(nextHop, message, isExpedited)
}

// handleForwardedMessage relies on membership to have admitted message on each hop, so that the view of its origin is installed here.
func (r *Repair) handleForwardedMessage(from *model.Peer, message *wire.ForwardedMessage) {
	origin := &message.Origin
	envelope, err := wire.DecodeEnvelope(origin, []byte(message.Envelope))
	if err != nil || envelope.Epoch > r.env.View.Epoch || envelope.BranchHash != r.env.View.GetBranchHash() {
		return
	}
	if message.Destination != r.env.Self.Device {
		if from.IsSameProcess(origin) {
			r.forwardMessage(from, message, envelope.Message)
		}
		return
	}
	switch inner := envelope.Message.(type) {
	case *wire.SyncRequest:
		r.serveRequest(from, origin, inner)
	case *wire.SyncReply:
		r.handleSyncReply(origin, envelope.Epoch, inner)
	case *wire.VerifyRequest:
		r.handleVerifyRequest(from, origin, inner)
	case *wire.VerifyReply:
		r.handleVerifyReply(origin, inner)
	}
}

// forwardMessage passes on message, whose content is inner. It is expedited, because its origin's window already limits it.
func (r *Repair) forwardMessage(from *model.Peer, message *wire.ForwardedMessage, inner wire.Message) {
	if entry, isIsolated := r.findRoute(r.isolatedDevices, message.Destination); isIsolated {
		r.env.SendBulk(&entry.source, message, true)
	} else if member := r.env.View.FindPresentMember(message.Destination); member != nil {
		if reply, isSyncReply := inner.(*wire.SyncReply); isSyncReply {
			r.fetchForwardedBlobs(from, reply)
		}
		r.env.SendBulk(&member.Peer, message, true)
	}
}

// fetchForwardedBlobs copies the blobs of reply from source, because the receiver of reply fetches them from this device.
// No record refers to them here, so they are collected after their last use.
func (r *Repair) fetchForwardedBlobs(source *model.Peer, reply *wire.SyncReply) {
	pendingSize := 0
	for _, page := range reply.Pages {
		for _, record := range page.Records {
			missing := r.records.ListMissingBlobs(record.ListBlobs())
			for _, ref := range missing {
				pendingSize += int(ref.Size)
			}
			switch {
			case len(missing) == 0:
			case !record.IsCommitted:
				r.env.Host.FetchBlobs(missing, []model.Peer{*source}, func(error) {})
			case !r.env.Host.IsDiskLow(pendingSize):
				r.env.Host.FetchBlobsInBackground(missing, []model.Peer{*source}, func(error) {})
			}
		}
	}
}
