package reachability

import (
	"maps"
	"slices"
	"sync"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// A device is shut out once it has asked to join for shutOutTime, with no pause of maxRequestGap.
	shutOutTime, maxRequestGap = 20 * time.Second, 15 * time.Second
	maxApplicantCount          = 256
)

// RequestKind is how far a device gets when it asks to join.
type RequestKind uint8

const (
	// RequestHello is a handshake that the applicant never completes, so it receives no reply.
	RequestHello RequestKind = iota
	// RequestIsolated is a Join of a device that reaches no majority.
	RequestIsolated
	// RequestJoin is any other Join.
	RequestJoin
)

// Applicant is a device that keeps asking to join. Without a Join, Member has only its ID and source address.
type Applicant struct {
	Member          *model.Member
	Kind            RequestKind
	firstAt, lastAt time.Time
}

// Applicants lets a member name the running devices that the mesh does not admit. It is safe for concurrent use.
type Applicants struct {
	mutex    sync.Mutex
	byDevice map[model.DeviceID]Applicant
}

// RecordRequest keeps member, which is immutable. A hello counts only while no Join arrives.
func (a *Applicants) RecordRequest(member *model.Member, kind RequestKind, now time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	previous, isKnown := a.byDevice[member.Device]
	switch {
	case now.Sub(previous.lastAt) > maxRequestGap:
		previous.firstAt = now
	case kind == RequestHello && previous.Kind != RequestHello:
		return
	}
	if a.byDevice == nil {
		a.byDevice = map[model.DeviceID]Applicant{}
	}
	if !isKnown && len(a.byDevice) == maxApplicantCount {
		a.dropSilent(now)
	}
	if isKnown || len(a.byDevice) < maxApplicantCount {
		a.byDevice[member.Device] = Applicant{member, kind, previous.firstAt, now}
	}
}

// RecordHandshake forgets the hellos of device, which has completed a handshake.
func (a *Applicants) RecordHandshake(device model.DeviceID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.byDevice[device].Kind == RequestHello {
		delete(a.byDevice, device)
	}
}

func (a *Applicants) dropSilent(now time.Time) {
	maps.DeleteFunc(a.byDevice, func(_ model.DeviceID, applicant Applicant) bool { return now.Sub(applicant.lastAt) > maxRequestGap })
}

// ListShutOut returns the lasting applicants for which isPresent is false, by ID.
func (a *Applicants) ListShutOut(isPresent func(model.DeviceID) bool, now time.Time) []Applicant {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.dropSilent(now)
	applicants := slices.DeleteFunc(slices.Collect(maps.Values(a.byDevice)), func(applicant Applicant) bool {
		return applicant.lastAt.Sub(applicant.firstAt) < shutOutTime || isPresent(applicant.Member.Device)
	})
	slices.SortFunc(applicants, func(left, right Applicant) int { return left.Member.Device.Compare(right.Member.Device) })
	return applicants
}
