package node

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync/atomic"

	"cepheid.example/ceres/internal/node/admission"
	"cepheid.example/ceres/internal/node/atomicfile"
	"cepheid.example/ceres/internal/node/blob"
	"cepheid.example/ceres/internal/node/datadir"
	"cepheid.example/ceres/internal/node/discovery"
	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/node/proxy"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// attachedPolicyName is the file with the policy by which an attached device admits members as its proxy.
	attachedPolicyName = "policy"
	// renewalTokenName is the file with its latest wire.ProxyPong.RenewalToken.
	renewalTokenName = "renewal"
)

// attachment takes the place of the core and the store in the driver of an attached device.
// The blobs, the disk budget and the transport are those of any driver.
type attachment struct {
	*driver
	client *proxy.Client
	// policy has the RetainedKeys only in admissionPolicy. search, proxyDevice and renewalToken belong to the goroutine of client.Run.
	policy, admissionPolicy  atomic.Pointer[model.Policy]
	policyDigest             atomic.Uint64
	policyChanged, slowCalls signal
	search                   *discovery.Service
	proxyDevice              model.DeviceID
	renewalToken             string
	// measuredOffer is nil without workers. runCount counts the calls of runForMember.
	measuredOffer atomic.Pointer[model.WorkerOffer]
	ownJobSlots   chan struct{}
	runCount      atomic.Int64
	// catalog is the latest that UpdateCatalog has returned.
	catalog          atomic.Pointer[model.Catalog]
	hasLeft, isGuest atomic.Bool
}

// ProxyStatus describes the member through which an attached device sends its requests.
type ProxyStatus struct {
	Device  model.DeviceID
	Address string
	// IsNear means that it is in the device's site, and HasWorkers that some member runs jobs.
	IsNear, HasWorkers bool
}

func (n *Node) startAttachedDriver(isCloned bool) (err error) {
	d := &driver{node: n, blobAdded: newSignal(), diskPressure: newSignal()}
	d.context, d.cancel = context.WithCancelCause(n.context)
	a := &attachment{driver: d, policyChanged: newSignal(), slowCalls: newSignal()}
	d.attachment = a
	defer func() {
		if err != nil {
			d.cancel(err)
			err = errors.Join(err, d.close())
		}
	}()
	loader := datadir.DeviceLoader{Directory: n.directory, Logger: n.logger, Invite: n.config.Invite, IsMoved: n.config.IsMoved, IsCloned: isCloned}
	d.device, err = loader.LoadAttachedDevice()
	if err != nil {
		return err
	}
	if err := d.loadRetainedInstance(); err != nil { // It keeps a former member admitted.
		return err
	}
	d.join.hasJoined = n.directory.HasEntry(datadir.PeersName)
	d.process = model.Peer{Device: d.device.ID, Key: d.device.Key, Incarnation: identity.NewIncarnation()}
	d.blobs, err = blob.OpenStore(n.directory.GetPath(datadir.BlobsName), blob.StoreOptions{})
	if err != nil {
		return err
	}
	d.disk = &diskMonitor{directory: n.directory, blobs: d.blobs, budget: n.config.DiskBudget, onPressure: d.diskPressure.notify}
	if err := d.openTransport(d.process.Incarnation); err != nil {
		return err
	}
	a.loadPolicy()
	token, _ := os.ReadFile(n.directory.GetPath(renewalTokenName)) // Without it, the device needs a current invite.
	a.renewalToken = string(token[:min(len(token), identity.RenewalTokenSize)])
	d.gate.SetRenewalToken(a.renewalToken)
	a.isGuest.Store(d.device.IsGuest())
	a.client = proxy.NewClient(proxy.Config{
		Link: d.sendProxyFrame, ListContacts: a.listAddresses, OnPong: a.applyPong, OnSearch: a.setSearching,
		MakePing: func() wire.ProxyPing {
			return wire.ProxyPing{Site: n.config.hashSite(), PolicyDigest: a.policyDigest.Load(), AnswersQueries: n.answersQueries.Load(), Worker: a.getOffer()}
		},
	})
	if err := a.startWorker(); err != nil {
		return err
	}
	d.startProxyServer(a.client.Caller, attachedService{a})
	d.goroutines.Go(func() {
		a.client.Run(d.context)
		a.setSearching(false)
	})
	d.goroutines.Go(a.runPolicyUpdates)
	d.goroutines.Go(a.runPathChecks)
	d.goroutines.Go(d.runCollector)
	n.driver.Store(d)
	return nil
}

// listAddresses returns the latest referrals, and then the configured peers.
func (a *attachment) listAddresses() []string {
	return slices.Concat(a.node.peers.listAddresses(), a.node.config.Peers)
}

// setSearching runs discovery only during a search, so that an idle device's radio hears no multicast. It never answers a query.
func (a *attachment) setSearching(isSearching bool) {
	switch {
	case !isSearching && a.search != nil:
		_ = a.search.Close() // It only releases a socket.
		a.search = nil
	case isSearching && a.search == nil && !a.node.config.DisableDiscovery:
		var err error
		a.search, err = discovery.Start(discovery.Config{
			Mesh: a.device.Authority.MeshID(), Device: a.device.ID, ListenAddress: a.transport.LocalAddress(), Logger: a.node.logger,
			OnFound: func(contact model.Peer) { a.client.AddContact(contact.Address) },
		})
		if err != nil {
			a.node.logger.Debug("local discovery is unavailable; use --peer", "error", err)
		}
	}
}

func (a *attachment) applyPong(member *model.Peer, pong *wire.ProxyPong) {
	a.node.counters.messagesReceived.Add(1)
	a.transport.ConfirmNeighbor(member)
	if member.Device != a.proxyDevice {
		a.proxyDevice = member.Device
		a.node.logger.Info("attached to a member", "proxy", member.Device, "address", member.Address, "has_majority", pong.HasMajority)
	}
	if len(pong.Referrals) > 0 {
		a.node.peers.replace(pong.Referrals)
	}
	a.isGuest.Store(pong.IsGuest)
	// A member without a majority may not know of a revocation.
	if pong.Policy != nil && pong.HasMajority {
		if a.storeRenewalToken(pong.RenewalToken) { // Otherwise the next pong repeats it.
			a.policyDigest.Store(pong.PolicyDigest)
		}
		a.policy.Store(pong.Policy)
	}
	if policy, applied := a.policy.Load(), a.admissionPolicy.Load(); policy.InviteGeneration != applied.InviteGeneration ||
		!slices.Equal(policy.RevokedKeys, applied.RevokedKeys) {
		a.policyChanged.notify()
	}
}

// storeRenewalToken reports whether the device has the token after a restart too.
func (a *attachment) storeRenewalToken(token string) bool {
	if token == "" || token == a.renewalToken {
		return true
	}
	a.gate.SetRenewalToken(token)
	err := atomicfile.Write(a.node.directory.GetPath(renewalTokenName), []byte(token))
	if err == nil {
		a.renewalToken = token
	}
	return err == nil
}

// IsAttached reports the device's role. Unlike GetStatus, it may be called on the event loop.
func (n *Node) IsAttached() bool { return n.driver.Load().attachment != nil }

// IsGuest reports whether this device is attached with only a guest's rights: its invite was for that, or has been replaced.
func (n *Node) IsGuest() bool {
	a := n.driver.Load().attachment
	return a != nil && a.isGuest.Load()
}

// loadPolicy applies the stored policy. Without one, the device trusts every certified member until it has met the mesh.
func (a *attachment) loadPolicy() {
	content, _ := os.ReadFile(a.node.directory.GetPath(attachedPolicyName))
	policy, err := wire.AttachedPolicyFormat.Decode(content)
	if err != nil {
		policy = &model.Policy{}
	}
	a.policy.Store(policy)
	a.installPolicy(policy)
}

func (a *attachment) installPolicy(policy *model.Policy) {
	a.admissionPolicy.Store(policy)
	a.gate.InstallView(&admission.View{Policy: *policy})
}

// runPolicyUpdates keeps a revoked device, and a new one with a replaced invite, from serving as this device's proxy.
func (a *attachment) runPolicyUpdates() {
	for {
		select {
		case <-a.context.Done():
			return
		case <-a.policyChanged:
		}
		latest, applied := a.policy.Load(), a.admissionPolicy.Load()
		policy := &model.Policy{InviteGeneration: applied.InviteGeneration, RetainedKeys: applied.RetainedKeys, RevokedKeys: latest.RevokedKeys}
		if latest.InviteGeneration != applied.InviteGeneration {
			// After an error, the next pong repeats the attempt.
			if view, err := a.readView(a.context); err == nil {
				policy.InviteGeneration, policy.RetainedKeys = view.Policy.InviteGeneration, view.Policy.RetainedKeys
			}
		}
		a.installPolicy(policy)
		if err := atomicfile.Write(a.node.directory.GetPath(attachedPolicyName), wire.AttachedPolicyFormat.Append(nil, policy)); err != nil {
			a.node.logger.Warn("cannot store the admission policy", "error", err)
		}
	}
}

// getStatus returns the fields that the core gives a member. They are as old as the latest keepalive.
func (a *attachment) getStatus() Status {
	status := Status{IsAttached: true, IsGuest: a.isGuest.Load(), LookupFailures: a.listLookupFailures()}
	status.Device, status.HasLeft = a.device.ID, a.hasLeft.Load()
	member, pong := a.client.GetProxy()
	if member == nil {
		status.JoinError = a.explainMissingProxy()
		return status
	}
	status.Proxy = &ProxyStatus{Device: member.Device, Address: member.Address, IsNear: pong.IsNear, HasWorkers: pong.HasWorkers}
	status.Epoch, status.MemberCount, status.AbsentCount = pong.Epoch, int(pong.MemberCount), int(pong.AbsentCount)
	status.FieldSize, status.HasQuorum, status.HasMajority, status.IsReady = int(pong.FieldSize), pong.HasQuorum, pong.HasMajority, pong.HasMajority
	return status
}

func (a *attachment) explainMissingProxy() string {
	a.join.mutex.Lock()
	refusal := a.join.refusal
	a.join.mutex.Unlock()
	if refusal != nil && a.node.counters.messagesReceived.Load() == 0 {
		return refusal.Error()
	}
	return a.describeSilentContacts()
}

// RefreshStatus makes the next GetStatus of an attached device describe the present. That of a member always does.
func (n *Node) RefreshStatus(ctx context.Context) {
	if d := n.driver.Load(); d.attachment != nil {
		ctx, cancel := d.bindContext(ctx)
		defer cancel()
		d.attachment.client.RefreshProxy(ctx)
	}
}

// bindContext returns a context that also ends when the driver stops.
func (d *driver) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(d.context, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}
