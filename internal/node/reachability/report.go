package reachability

import (
	"net/netip"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// Result is the outcome of one check on several peers.
type Result struct {
	PassedCount int
	Failed      []model.DeviceID
}

// GetTestedCount returns the number of peers for which the check is decided.
func (r Result) GetTestedCount() int { return r.PassedCount + len(r.Failed) }

// Report holds the findings of a survey. The zero value has none.
type Report struct {
	// RoundTrip fails for a member that echoes nothing while the leader's rounds reach a quorum.
	RoundTrip Result
	// FullSize and ListedAddress fail for a peer that echoes only probes without that option.
	FullSize, ListedAddress Result
	// IsIsolated means that too few members pass RoundTrip for this device to commit jobs.
	IsIsolated bool
	// ObservedAddress is the source address of this device as a peer in ListedAddress.Failed sees it.
	ObservedAddress netip.AddrPort
}

// HasFindings reports whether any check failed.
func (r *Report) HasFindings() bool { return len(r.listDevices()) > 0 }

// DropsFullSize reports whether FullSize fails on more paths than the fault of one peer explains.
func (r *Report) DropsFullSize() bool { return len(r.FullSize.Failed) > min(r.FullSize.PassedCount, 1) }

// IsAddressUnreachable reports whether most peers cannot reach the address that the view lists.
func (r *Report) IsAddressUnreachable() bool {
	return len(r.ListedAddress.Failed) > r.ListedAddress.PassedCount
}

// listDevices returns the peers to survey again. It leaves room for others, or a few bad paths would soon be the whole sample.
func (r *Report) listDevices() []model.DeviceID {
	devices := slices.Concat(r.FullSize.Failed, r.ListedAddress.Failed, r.RoundTrip.Failed)
	return devices[:min(len(devices), 1)]
}
