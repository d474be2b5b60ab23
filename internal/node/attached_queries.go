package node

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/internal/node/proxy"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// No view lists attached devices, so a query reaches them in three steps: the members say whether they have any that
// answer queries, the asker calls those members, and each calls its devices. An answer thus always follows its query.

const (
	// respondersQuery is answered by the node itself. A member objects to it if it has responders.
	respondersQuery = "\x00attached responders"
	// pingLifetime outlasts one lost keepalive.
	pingLifetime = 45 * time.Second
	// maxPingTableSize keeps a member's result within maxInlineResponseSize.
	maxPingTableSize = 2048
	// maxConcurrentQueries bounds the calls of one query on one device, and attachedQueryTimeout their total time.
	maxConcurrentQueries = 256
	attachedQueryTimeout = 10 * time.Second
)

type pingEntry struct {
	peer     *model.Peer
	pingedAt time.Time
}

// pingTable holds the attached devices whose latest ping has shown some property, such as that they answer queries.
type pingTable struct {
	mutex   sync.Mutex
	entries map[model.DeviceID]pingEntry
}

func (t *pingTable) recordPing(from *model.Peer, isListed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.entries, from.Device)
	if len(t.entries) >= maxPingTableSize {
		t.deleteExpired()
	}
	if t.entries == nil {
		t.entries = map[model.DeviceID]pingEntry{}
	}
	if isListed && len(t.entries) < maxPingTableSize {
		t.entries[from.Device] = pingEntry{from, time.Now()}
	}
}

func (t *pingTable) deleteExpired() {
	maps.DeleteFunc(t.entries, func(_ model.DeviceID, entry pingEntry) bool { return time.Since(entry.pingedAt) > pingLifetime })
}

func (t *pingTable) listPeers() (peers []*model.Peer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deleteExpired()
	for _, entry := range t.entries {
		peers = append(peers, entry.peer)
	}
	return peers
}

// SetAnswersQueries sets whether the queries with IncludesAttached reach this device while it is attached. Each wakes its radio.
func (n *Node) SetAnswersQueries(answersQueries bool) {
	if a := n.driver.Load().attachment; n.answersQueries.Swap(answersQueries) != answersQueries && a != nil {
		a.client.AnnounceChange()
	}
}

// queryAllDevices adds the answers of attached devices to those of the members.
func (d *driver) queryAllDevices(ctx context.Context, text string) (model.QueryResult, error) {
	var objections map[model.DeviceID]bool
	var attachedQuery sync.WaitGroup
	attachedQuery.Go(func() {
		// After an error, those devices count as silent.
		proxies, _ := d.node.QueryMembers(ctx, model.Query{Text: respondersQuery})
		peers, view := d.node.responders.listPeers(), d.view.Load()
		for device, hasResponders := range proxies.Objections {
			if member := view.FindPresentMember(device); hasResponders && member != nil && device != d.device.ID {
				peers = append(peers, &member.Peer)
			}
		}
		objections = d.queryPeers(ctx, peers, text)
	})
	result, err := d.node.QueryMembers(ctx, model.Query{Text: text})
	attachedQuery.Wait()
	if err == nil {
		mergeObjections(result.Objections, objections)
	}
	return result, err
}

// mergeObjections lets an objection prevail, because a device that has moved may answer through two members.
func mergeObjections(target, source map[model.DeviceID]bool) {
	for device, isObjecting := range source {
		target[device] = target[device] || isObjecting
	}
}

// queryPeers returns the answers of the attached devices among peers, and of those that are attached to the others.
func (d *driver) queryPeers(ctx context.Context, peers []*model.Peer, text string) map[model.DeviceID]bool {
	ctx, cancel := context.WithTimeout(ctx, attachedQueryTimeout)
	defer cancel()
	request := wire.ProxyRequestFormat.Append(nil, &wire.ProxyRequest{Operation: wire.ProxyQueryAttached, Query: model.Query{Text: text}})
	objections := map[model.DeviceID]bool{}
	var mutex sync.Mutex
	addResponse := func(_ context.Context, from *model.Peer, encoded []byte) error {
		response, err := wire.ProxyResponseFormat.Decode(encoded)
		if err == nil && response.QueryResult != nil {
			if d.transport.IsGuest(from.Device) { // It answers for no other device.
				maps.DeleteFunc(response.QueryResult.Objections, func(device model.DeviceID, _ bool) bool { return device != from.Device })
			}
			mutex.Lock()
			defer mutex.Unlock()
			mergeObjections(objections, response.QueryResult.Objections)
		}
		return err
	}
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentQueries)
	for _, peer := range peers {
		calls.Go(func() error { return d.caller.CallPeer(ctx, peer, request, addResponse) })
	}
	_ = calls.Wait() // A silent device has no entry.
	return objections
}

// attachedService is all that an attached device serves: queries and runs.
type attachedService struct{ *attachment }

func (attachedService) HandlePing(context.Context, *model.Peer, *wire.ProxyPing) *wire.ProxyPong {
	return nil
}

func (s attachedService) HandleRequest(ctx context.Context, from *model.Peer, encoded []byte) []byte {
	response := &wire.ProxyResponse{}
	switch request, err := wire.ProxyRequestFormat.Decode(encoded); {
	case err != nil:
	case request.Operation == wire.ProxyRun:
		return proxy.EncodeRun(s.runForMember(ctx, from, &request.Job))
	case request.Operation == wire.ProxyQueryAttached:
		response.QueryResult = &model.QueryResult{Objections: map[model.DeviceID]bool{s.device.ID: s.node.objectsTo(request.Query.Text)}}
	}
	return wire.ProxyResponseFormat.Append(nil, response)
}
