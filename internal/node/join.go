package node

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"time"

	"cepheid.example/ceres/internal/node/datadir"
	"cepheid.example/ceres/internal/node/transport"
)

// refusalTimeout is how long a refused first start waits for another contact to answer.
const refusalTimeout = 3 * time.Second

// recentExclusionAge is the time within which the probes of two histories that are in range repeat a refusal.
const recentExclusionAge = time.Minute

// joinMonitor remembers why joining fails.
type joinMonitor struct {
	hasJoined bool // before this driver started; immutable

	mutex   sync.Mutex
	refusal error
	// exclusion is the latest refusal that is due to the admission policy.
	exclusion error
}

func (m *joinMonitor) getExclusion() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.exclusion
}

// handleRejection records a refused handshake. A refusal need not
// be authenticated, so it stops only a device that no member has ever answered.
func (d *driver) handleRejection(address netip.AddrPort, reason error) {
	if errors.Is(reason, transport.ErrMeshFull) && d.mayAttach() {
		d.cancel(reason)
		return
	}
	refusal := fmt.Errorf("%w at %s: %w", ErrJoinRefused, address, reason)
	if errors.Is(reason, transport.ErrOtherMesh) {
		refusal = fmt.Errorf("%w; check the invite and the peer address", refusal)
	}
	d.join.mutex.Lock()
	isFirst := d.join.refusal == nil
	d.join.refusal = refusal
	if transport.IsExclusion(reason) {
		isFirst, d.join.exclusion = d.join.exclusion == nil, refusal
	}
	d.join.mutex.Unlock()
	if !isFirst {
		return
	}
	d.node.logger.Warn("a peer refused this device", "address", address, "reason", reason)
	if !d.join.hasJoined {
		time.AfterFunc(refusalTimeout, func() {
			if d.node.counters.messagesReceived.Load() == 0 {
				d.cancel(refusal)
			}
		})
	}
}

// checkExclusion stops this device's history while another one that commits refuses it (V7).
func (d *driver) checkExclusion() {
	d.gate.SetHasMajority(d.core.HasMajority())
	if d.gate.HasProvenExclusion(recentExclusionAge) {
		d.core.ObserveRefusal()
	}
}

// listLookupFailures returns the errors of the configured peers whose names do not resolve.
func (d *driver) listLookupFailures() (failures []string) {
	for _, peer := range d.node.config.Peers {
		if err := d.transport.GetLookupFailure(peer); err != nil {
			failures = append(failures, fmt.Sprintf("cannot resolve the peer %s: %v", peer, err))
		}
	}
	return failures
}

// explainJoinFailure returns the likely reason that the device is not a member, or "".
func (d *driver) explainJoinFailure() string {
	d.join.mutex.Lock()
	refusal := d.join.refusal
	d.join.mutex.Unlock()
	if refusal != nil {
		return refusal.Error()
	}
	view := d.view.Load()
	const relocationHint = "the data directory comes from another machine or path, so pass --moved if the original will never run again"
	if d.node.counters.messagesReceived.Load() > 0 || view != nil && !d.loaded.IsRelocated {
		if d.loaded.IsRelocated && d.node.directory.HasEntry(datadir.KnownCopyName) {
			return relocationHint // The peers that answer may be copies too.
		}
		return "" // The core's status names the awaited devices.
	}
	if d.loaded.IsRelocated {
		return d.describeSilentContacts() + "; " + relocationHint
	}
	return d.describeSilentContacts()
}

func (d *driver) describeSilentContacts() (reason string) {
	switch contacts := d.listContacts(); {
	case len(contacts) > 0:
		addresses := make([]string, len(contacts))
		for index, contact := range contacts {
			addresses[index] = contact.Address
		}
		reason = "no reply from " + strings.Join(addresses, ", ")
	case d.node.config.DisableDiscovery:
		reason = "no peer is known and discovery is off; pass --peer"
	default:
		reason = "no peer was discovered on the local network; pass --peer"
	}
	if advertised, _ := netip.ParseAddrPort(d.getAddress()); advertised.Addr().IsLoopback() && d.transport.LocalAddress().Addr().IsUnspecified() {
		reason += "; no network interface is known to be connected"
	}
	return reason
}
