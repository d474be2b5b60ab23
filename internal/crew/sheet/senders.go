package sheet

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/legacy"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/node/atomicfile"
	"cepheid.example/ceres/internal/protocol/model"
)

// A device may queue a sheet only while sums wait for it. They wait for each device that has registered, which it does with
// its first sheet, and for every member of a small mesh. It ends their wait for a day by declaring that day finished.

const (
	// maxSmallMeshSize is the number of members up to which sums wait for all of them.
	maxSmallMeshSize = 64
	// maxOpenMeshSize is that up to which each may queue sheets unregistered. It is lower, because the view of a cut-off device is old.
	maxOpenMeshSize = maxSmallMeshSize / 2
	// senderTimeout bounds one attempt to update the device's events.
	senderTimeout = 20 * time.Second
	// attachedCheckInterval is how often an attached sender that no query reaches reads whether its registration has ended.
	attachedCheckInterval = 5 * time.Minute
)

// storedSender is the content of Config.StatePath, so its JSON names never change.
type storedSender struct {
	// Device and Number name the registration, if Number is positive.
	Device string `json:"device,omitempty"`
	Number int    `json:"number,omitempty"`
	// IsAwaited means that a sum may wait for the device, so that it must register and declare its days.
	IsAwaited bool `json:"awaited,omitempty"`
	// IsLeaving means that it may have retired, or left the view.
	IsLeaving   bool   `json:"leaving,omitempty"`
	FinishedDay string `json:"finished_day,omitempty"`
	// AgreedDay is the latest date of its clock with which the members agreed, and ClockDoubt is set if they have disagreed since.
	AgreedDay  string      `json:"agreed_day,omitempty"`
	ClockDoubt string      `json:"clock_doubt,omitempty"`
	Claim      storedClaim `json:"claim,omitzero"`
}

type senderState struct {
	mutex          sync.Mutex
	path           string
	value, written storedSender
	// reportAwaited receives value.IsAwaited. An attached device that no sum waits for is not woken by their queries.
	reportAwaited func(isAwaited bool)

	// isMeshInUse means that some device is known to send or sum sheets.
	isMeshInUse atomic.Bool
	// wasQueried means that a sum has asked since the registration was last read. A short absence may have gone unnoticed.
	wasQueried atomic.Bool
	// claimedID is the device ID that this process has claimed, and hasClaimDoubt means that it may have lost that claim.
	claimedID     atomic.Pointer[model.DeviceID]
	hasClaimDoubt atomic.Bool
	// eventMutex serializes registering and retiring, and guards the fields below.
	eventMutex sync.Mutex
	// isChecked means that the registration has been read since the device was last cut off, and since the date changed.
	isChecked, hasReadUsage bool
	isLeaveInProgress       bool
	enrolled                map[string]bool
	// checkedProxy and checkedTime describe the latest such read of an attached device.
	checkedProxy model.DeviceID
	checkedTime  time.Time
	// doubtedDay and doubtTime describe the latest check of the clock, so that a wrong one causes few queries.
	doubtedDay string
	doubtTime  time.Time
}

// load takes a file that cannot be read for that of a device that has retired, which is safe.
func (s *senderState) load(path string) {
	content, err := os.ReadFile(path)
	if s.path = path; !os.IsNotExist(err) && (err != nil || json.Unmarshal(content, &s.value) != nil) {
		s.value = storedSender{IsAwaited: true, IsLeaving: true}
	}
	s.written = s.value
	s.reportAwaited(s.value.IsAwaited)
}

func (s *senderState) get() storedSender {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.value
}

// update keeps the change in memory even if it cannot be written.
func (s *senderState) update(change func(*storedSender)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change(&s.value)
	s.reportAwaited(s.value.IsAwaited)
	if s.value == s.written || s.path == "" {
		return nil
	}
	err := atomicfile.Write(s.path, encodeJSON(s.value))
	if err == nil {
		s.written = s.value
	}
	return err
}

func (s *Service) isRegistered() bool {
	state := s.sender.get()
	return state.Number > 0 && state.Device == s.getShortDeviceID() && !state.IsLeaving
}

// CheckMayQueue returns an error if the sums of other devices could be complete without a sheet that is queued now.
// A device that has a majority registers first.
func (s *Service) CheckMayQueue(ctx context.Context) error {
	const advice = "; keep the file, and send it through another device, or once this one has a majority again"
	switch view := s.device.GetView(); {
	case s.sender.get().IsLeaving:
		return newError(client.CodeNotMember, "`ceres leave` has run here, so no sum would wait for a queued sheet"+advice)
	case s.isRegistered() || view.Epoch > 0 && len(view.Members) <= maxOpenMeshSize:
		return nil
	case s.device.GetStatus().HasMajority:
		return s.Register(ctx)
	}
	return newError(client.CodeNotMember, "this device has sent no sheet and has not run `ceres sites register`, so no sum would wait for a queued sheet"+advice)
}

func formatSenderID(device string, number int, action resolver.Action) string {
	return fmt.Sprint(senderPrefix, device, "/", number, "/", action)
}

// formatEndID names the hint that a person has retired a registration, or accepted its device's absence.
// A device that finds it registers anew, which ends both.
func formatEndID(device string, number int) string {
	return fmt.Sprint(hintPrefix, "ended/", device, "/", number)
}

func (s *Service) isRegistrationEnded(ctx context.Context, number int) (bool, error) {
	saved, err := s.events.ReadJob(ctx, formatEndID(s.getShortDeviceID(), number), 0)
	return saved != nil, err
}

func (s *Service) retireSender(ctx context.Context, device string, number int) error {
	_, err := s.events.Append(ctx, formatEndID(device, number), nil)
	if err == nil {
		retirement := resolver.Event{Action: resolver.ActionRetire, Device: device, Number: number}
		_, err = s.events.Append(ctx, formatSenderID(device, number, resolver.ActionRetire), encodeJSON(retirement))
	}
	return err
}

// register writes the first registration that has not ended. It needs eventMutex.
func (s *Service) register(ctx context.Context) error {
	if err := s.claimShortID(ctx); err != nil {
		return err
	}
	status, state := s.device.GetStatus(), s.sender.get()
	registration := resolver.Event{Action: resolver.ActionRegister, Device: FormatDevice(status.Device), Key: formatKey(status.Device.GetKeyFingerprint()), DeviceName: status.DeviceName, Number: 1}
	if state.Device == registration.Device {
		registration.Number = max(1, state.Number)
	}
	for ; ; registration.Number++ {
		isEnded, err := s.isRegistrationEnded(ctx, registration.Number)
		if !isEnded && err == nil { // a recovery may have lost only the hint
			isEnded, err = s.hasHint(ctx, formatSenderID(registration.Device, registration.Number, resolver.ActionRetire))
		}
		if err != nil {
			return err
		}
		if !isEnded {
			break
		}
	}
	// It is written again after each reconnection, because a recovery may have lost it.
	ids := map[string][]byte{formatSenderID(registration.Device, registration.Number, resolver.ActionRegister): encodeJSON(registration), usageHint: nil}
	for id, value := range ids {
		if _, err := s.events.Append(ctx, id, value); err != nil {
			return err
		}
	}
	s.sender.isChecked = true
	return s.sender.update(func(state *storedSender) {
		if state.Device != registration.Device {
			state.FinishedDay = ""
		}
		state.Device, state.Number, state.IsAwaited, state.IsLeaving = registration.Device, registration.Number, true, false
	})
}

// Register lets the device queue sheets, and makes sums wait for it.
func (s *Service) Register(ctx context.Context) error {
	s.sender.eventMutex.Lock()
	defer s.sender.eventMutex.Unlock()
	defer s.Wake()
	if s.sender.isLeaveInProgress || s.device.GetStatus().HasLeft {
		return newError(client.CodeNotMember, "this device is leaving the mesh")
	}
	return s.register(ctx)
}

// noteSending lets Run register the device. It is off the path of a sheet, which is an event of its sender's day by itself.
func (s *Service) noteSending() {
	s.sender.isMeshInUse.Store(true)
	_ = s.sender.update(func(state *storedSender) { state.IsAwaited = true }) // the node remembers it until it stops
	s.Wake()
}

// enrollMembers records the devices of a small mesh, so that sums still wait for one that a resize removes from the view. It needs eventMutex.
func (s *Service) enrollMembers(ctx context.Context, view node.View, day string) error {
	conditions := MakeConditions(view.Members, view.Missing, view.Policy, nil)
	var devices []string
	for device, state := range conditions.Devices {
		if conditions.AwaitsAllDevices && !state.IsRevoked && !s.sender.enrolled[device] {
			devices = append(devices, device)
		}
	}
	if devices == nil {
		return nil
	}
	slices.Sort(devices)
	if _, err := s.appendEvent(ctx, &resolver.Event{Action: resolver.ActionEnroll, Day: day, Others: devices}); err != nil {
		return err
	}
	if s.sender.enrolled == nil {
		s.sender.enrolled = map[string]bool{}
	}
	for _, device := range devices {
		s.sender.enrolled[device] = true
	}
	return nil
}

// EnrollMembers takes the view before a resize. It does nothing in a mesh without sheets.
func (s *Service) EnrollMembers(ctx context.Context, view node.View) error {
	ctx, cancel := context.WithTimeout(ctx, senderTimeout)
	defer cancel()
	s.sender.eventMutex.Lock()
	defer s.sender.eventMutex.Unlock()
	if !s.sender.get().IsAwaited {
		return nil
	}
	for {
		err := s.enrollMembers(ctx, view, s.sender.get().AgreedDay)
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(drainInterval) // the resize may only just have restored the majority
	}
}

// updateSender registers the device, and declares yesterday finished. It reports whether nothing is left to do.
func (s *Service) updateSender(ctx context.Context) (isDone bool) {
	ctx, cancel := context.WithTimeout(ctx, senderTimeout)
	defer cancel()
	sender := &s.sender
	sender.eventMutex.Lock()
	defer sender.eventMutex.Unlock()
	status := s.device.GetStatus()
	if !status.HasMajority || !status.IsMember && !status.IsAttached || status.HasLeft || sender.isLeaveInProgress {
		sender.isChecked, sender.hasReadUsage = false, false
		return status.HasLeft
	}
	if !sender.get().IsAwaited {
		if isAwaited, err := s.findWhetherAwaited(ctx); !isAwaited {
			return err == nil
		}
	}
	// An attached device may miss a sum, and be accepted as absent, without noticing: it has slept, or its proxy has died.
	now := time.Now().Round(0)
	mayBeAccepted := status.Proxy != nil && (status.Proxy.Device != sender.checkedProxy || now.Sub(sender.checkedTime).Abs() > attachedCheckInterval)
	if (sender.wasQueried.Swap(false) || mayBeAccepted) && sender.isChecked && s.isRegistered() {
		if mayBeAccepted {
			sender.checkedProxy, sender.checkedTime = status.Proxy.Device, now
		}
		isEnded, err := s.isRegistrationEnded(ctx, sender.get().Number)
		sender.isChecked = !isEnded && err == nil && (!mayBeAccepted || s.claimShortID(ctx) == nil)
	}
	if sender.hasClaimDoubt.Swap(false) {
		sender.isChecked = false
	}
	yesterday := resolver.AddDays(formatDate(s.getTime()), -1)
	if sender.isChecked && s.isRegistered() && sender.get().FinishedDay >= yesterday {
		return true
	}
	if sender.isChecked && sender.get().ClockDoubt != "" && sender.doubtedDay == yesterday && time.Since(sender.doubtTime) < clockCheckLifetime {
		return true
	}
	today, err := s.GetToday(ctx)
	sender.doubtedDay, sender.doubtTime = yesterday, time.Now()
	if err == nil && (!sender.isChecked || !s.isRegistered() || today.Doubt == "" && !s.config.HasUnsentSheets()) {
		err = s.register(ctx)
	}
	// A device that has joined under an earlier release may not know the missing ones, so each that does records them.
	mustEnroll := s.isFirstMember() || len(s.device.GetView().Missing) > 0
	if err == nil && today.Doubt == "" && sender.get().FinishedDay < yesterday && mustEnroll {
		err = s.enrollMembers(ctx, s.device.GetView(), today.Day)
	}
	if err != nil || today.Doubt != "" || s.config.HasUnsentSheets() {
		return err == nil // the outbox wakes the service, and a wrong clock is checked again later
	}
	declaration := resolver.Event{Action: resolver.ActionFinish, Device: s.getShortDeviceID(), Day: resolver.AddDays(today.Day, -1)}
	if _, err := s.events.Append(ctx, finishPrefix+declaration.Day+"/"+declaration.Device, encodeJSON(declaration)); err != nil {
		return false
	}
	_ = sender.update(func(state *storedSender) { state.FinishedDay = declaration.Day }) // a restart only repeats the declaration
	return true
}

// isFirstMember chooses one device to enroll the members, of which those that are running register themselves.
func (s *Service) isFirstMember() bool {
	for _, member := range s.device.GetView().Members {
		if !member.IsAbsent() {
			return member.Device == s.device.GetStatus().Device
		}
	}
	return false
}

// findWhetherAwaited makes a device of a small mesh a sender once any device uses sheets. It needs eventMutex.
func (s *Service) findWhetherAwaited(ctx context.Context) (bool, error) {
	sender := &s.sender
	isSmall := !s.device.GetStatus().IsAttached && len(s.device.GetView().Members) <= maxSmallMeshSize
	if !sender.isMeshInUse.Load() && (isSmall && !sender.hasReadUsage || sender.get().IsLeaving) {
		for _, id := range []string{usageHint, legacy.DayLog + "0"} {
			exists, err := s.hasHint(ctx, id)
			if err != nil {
				return false, err
			}
			sender.isMeshInUse.CompareAndSwap(false, exists)
		}
		sender.hasReadUsage = true
	}
	isAwaited := isSmall && sender.isMeshInUse.Load()
	// Without a registration, the reads have shown that the device is a member again.
	_ = sender.update(func(state *storedSender) {
		state.IsAwaited, state.IsLeaving = state.IsAwaited || isAwaited, state.IsLeaving && isAwaited
	})
	return isAwaited, nil
}

// BeginLeave durably stops the device from queueing sheets, and then ends the sums' wait for it. Its outbox must have none.
// If the device stays a member, or becomes one again, it registers anew after end is called.
func (s *Service) BeginLeave(ctx context.Context) (end func(), err error) {
	sender := &s.sender
	sender.eventMutex.Lock()
	defer sender.eventMutex.Unlock()
	if err := sender.update(func(state *storedSender) { state.IsLeaving = true }); err != nil && sender.get().IsAwaited {
		return nil, fmt.Errorf("record that this device queues no more sheets: %w", err)
	}
	sender.isLeaveInProgress = true
	if state := sender.get(); state.IsAwaited {
		ctx, cancel := context.WithTimeout(ctx, senderTimeout)
		defer cancel()
		if device := s.getShortDeviceID(); s.claimShortID(ctx) == nil && device == s.getShortDeviceID() {
			_ = s.retireSender(ctx, device, max(1, state.Number)) // without it, sums wait for the device, and name it
		}
	}
	return func() {
		sender.eventMutex.Lock()
		defer sender.eventMutex.Unlock()
		sender.isLeaveInProgress = false
		s.Wake()
	}, nil
}

// ForgetRegistration follows BeginLeave once the device has a new ID and role. Whether sums wait for it is then decided anew.
func (s *Service) ForgetRegistration() {
	s.sender.eventMutex.Lock()
	defer s.sender.eventMutex.Unlock()
	defer s.Wake()
	s.sender.isChecked, s.sender.hasReadUsage = false, false
	_ = s.sender.update(func(state *storedSender) { // after a restart without it, the device only registers needlessly
		*state = storedSender{AgreedDay: state.AgreedDay, ClockDoubt: state.ClockDoubt}
	})
}

// FormatSenderPrefix returns the prefix of the jobs that register and retire the senders whose IDs start with device.
func FormatSenderPrefix(device string) string {
	return senderPrefix + device[:min(len(device), len(FormatDevice(model.DeviceID{})))]
}
