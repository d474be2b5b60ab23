package sheet

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/crew/template"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/node/timezone"
	"cepheid.example/ceres/internal/node/uptime"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

const maxConcurrentRequests = 32

// Device is the part of [node.Node] that a service uses.
type Device interface {
	event.Device
	GetStatus() node.Status
	GetView() node.View
	ReadView(ctx context.Context) (node.View, error)
	QueryMembers(ctx context.Context, query model.Query) (model.QueryResult, error)
	SetQueryResponder(objectsTo func(query string) bool)
	SetAnswersQueries(answersQueries bool)
	IsAttached() bool
	ReplaceDeviceID() error
}

// UnavailableError reports an answer that proves nothing. Repeating the request is safe.
type UnavailableError = event.UnavailableError

func newError(code client.Code, format string, arguments ...any) error {
	return &client.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Config holds the settings of a service.
type Config struct {
	// StatePath names the file in which the device keeps whether sums wait for it. With "" nothing is kept.
	StatePath string
	// HasUnsentSheets reports whether the device's outbox has a sheet that the mesh lacks. It must not block.
	HasUnsentSheets func() bool
	// GetTime returns the local time. The default is the system's clock in its current time zone.
	GetTime func() time.Time
	// ReadUptime defaults to uptime.Read.
	ReadUptime func() uptime.Reading
}

// Service is safe for concurrent use.
type Service struct {
	// Templates has the answers with which tally reads a sheet.
	Templates *template.Service

	config Config
	device Device
	events *event.Store
	tally  *event.Program
	zone   atomic.Pointer[time.Location] // as last read
	// wakeups makes Run look for work.
	wakeups chan struct{}

	clock       clockCheck
	sender      senderState
	loader      loader
	summaries   summaryCache
	hints       hintCache
	index       atomic.Pointer[indexCache]
	indexChecks indexChecks
	// conversion is the latest that this process has made, and unstoredConversion the same until Run has stored it.
	conversion, unstoredConversion atomic.Pointer[conversion]
}

// NewService returns a service that reads sheets with the built-in tally, and makes it answer the queries of other devices.
func NewService(device Device, config Config) *Service {
	if config.ReadUptime == nil {
		config.ReadUptime = uptime.Read
	}
	s := &Service{
		Templates: template.NewService(device), config: config, device: device, events: event.NewStore(device),
		tally: event.NewProgram(func() ([]byte, error) { return programs.Load(ProgramName) }), wakeups: make(chan struct{}, 1),
	}
	s.loader.slot = make(chan struct{}, 1)
	s.sender.reportAwaited = device.SetAnswersQueries
	s.sender.load(config.StatePath)
	s.getTime()
	device.SetQueryResponder(s.objectsTo)
	return s
}

// getTime reads the time zone again, because a person may have corrected it.
func (s *Service) getTime() time.Time {
	if s.config.GetTime == nil {
		s.zone.Store(timezone.Load())
	}
	return s.getTimeInKnownZone()
}

func (s *Service) getTimeInKnownZone() time.Time {
	if s.config.GetTime != nil {
		return s.config.GetTime()
	}
	return time.Now().In(s.zone.Load())
}

func (s *Service) getShortDeviceID() string { return FormatDevice(s.device.GetStatus().Device) }

// appendEvent stores a decision under an ID that its content determines, and returns that ID.
func (s *Service) appendEvent(ctx context.Context, value *resolver.Event) (string, error) {
	id, encoded := deriveEventID(value)
	_, err := s.events.Append(ctx, id, encoded)
	return id, err
}

func deriveEventID(value *resolver.Event) (id string, encoded []byte) {
	encoded = encodeJSON(value)
	return event.DeriveID(decisionPrefix, encoded), encoded
}

func encodeJSON(value any) []byte {
	encoded, _ := json.Marshal(value) // fails only for a time beyond the year 9999
	return encoded
}

// runConcurrently calls run for each item, and returns the first error.
func runConcurrently[T any](items []T, run func(item T) error) error {
	group, failure := errgroup.WithContext(context.Background())
	group.SetLimit(maxConcurrentRequests)
	for _, item := range items {
		if failure.Err() == nil {
			group.Go(func() error { return run(item) })
		}
	}
	return group.Wait()
}

// Wake makes Run look for work soon, as after the outbox has sent its last sheet.
func (s *Service) Wake() {
	select {
	case s.wakeups <- struct{}{}:
	default:
	}
}

const (
	// retryInterval separates the attempts of Run while it has unfinished work, and idleInterval its checks of the date.
	retryInterval = time.Second
	idleInterval  = 15 * time.Second
	// minSuspension exceeds the time between two wake-ups of an idle phone, after which a read would drain its battery.
	minSuspension = 30 * time.Second
	// backgroundTimeout bounds one attempt to store conversions and summaries.
	backgroundTimeout = 5 * time.Minute
)

// Run declares the days that this device has finished, and stores conversions and summaries, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	ctx = node.AllowDiskReserve(ctx)
	var storing sync.WaitGroup
	defer storing.Wait()
	var isStoring atomic.Bool
	for {
		delay := idleInterval
		if !s.updateSender(ctx) {
			delay = retryInterval
		}
		s.requestHourlySummaries(ctx)
		hasWork := s.unstoredConversion.Load() != nil || s.summaries.hasRequest() || s.indexChecks.hasRequest()
		if hasWork && !s.device.GetStatus().IsGuest && isStoring.CompareAndSwap(false, true) {
			storing.Go(func() {
				defer s.Wake() // the listing may have made a conversion
				defer isStoring.Store(false)
				ctx, cancel := context.WithTimeout(ctx, backgroundTimeout)
				defer cancel()
				s.checkIndex(ctx)
				s.storeConversion(ctx)
				s.storeSummaries(ctx)
			})
		}
		if !s.waitForWork(ctx, min(delay, computeRemainingTime(s.getTimeInKnownZone())+retryInterval)) {
			return
		}
	}
}

// waitForWork returns false if ctx has ended. A sender stops waiting as soon as it may have been absent, because a person may have accepted that.
func (s *Service) waitForWork(ctx context.Context, timeout time.Duration) bool {
	var ticks <-chan time.Time
	if s.sender.get().IsAwaited {
		ticks = time.Tick(retryInterval)
	}
	deadline, before := time.After(timeout), s.readConnection()
	for {
		select {
		case <-ticks:
			previous := before
			if before = s.readConnection(); before.mayHaveMissedSum(previous) {
				s.sender.wasQueried.Store(true)
				return true
			}
		case <-deadline:
			return true
		case <-s.wakeups:
			return true
		case <-ctx.Done():
			return false
		}
	}
}

// connection is how a device reaches the mesh at one time.
type connection struct {
	time        time.Time
	hasMajority bool
	proxy       model.DeviceID
}

func (s *Service) readConnection() connection {
	status := s.device.GetStatus()
	// Round strips the monotonic reading, which stops during a suspension.
	current := connection{time: s.getTimeInKnownZone().Round(0), hasMajority: status.HasMajority}
	if status.Proxy != nil {
		current.proxy = status.Proxy.Device
	}
	return current
}

func (c connection) mayHaveMissedSum(previous connection) bool {
	return c.time.Sub(previous.time) > minSuspension || c.hasMajority != previous.hasMajority || c.proxy != previous.proxy
}
