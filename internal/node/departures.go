package node

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
)

// maxDepartureCount exceeds ten minutes of field churn among 4,000 devices.
const maxDepartureCount = 5000

// Departure is a device that has left the view or was evicted, and has not returned.
type Departure struct {
	Member *model.Member
	Time   time.Time
	// device is Member.Device, whose reading would be a cache miss in every view.
	device model.DeviceID
}

// Turnover is what this process has seen of devices that come and go. It is immutable.
type Turnover struct {
	Departures []Departure // oldest first
}

// applyView returns the turnover after view has replaced previous, which may be nil.
func (t *Turnover) applyView(previous, view *placement.View, now time.Time) *Turnover {
	if previous == nil {
		return &Turnover{}
	}
	departed, arrived := view.ComparePresentMembers(previous)
	kept := t.Departures[max(0, len(t.Departures)-maxDepartureCount):]
	next := &Turnover{Departures: make([]Departure, 0, len(kept)+len(departed))}
	for _, departure := range kept {
		if _, hasReturned := slices.BinarySearchFunc(arrived, departure.device, model.DeviceID.Compare); !hasReturned {
			next.Departures = append(next.Departures, departure)
		}
	}
	for _, member := range departed {
		next.Departures = append(next.Departures, Departure{member, now, member.Device})
	}
	return next
}
