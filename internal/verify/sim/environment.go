package sim

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
)

// useFieldEnvironment selects production tuning, field links and small jobs.
func (s *simulation) useFieldEnvironment() {
	s.tuning, s.groupSize, s.link = machine.DefaultTuning(), 7, fieldLink
	s.executor = executorProfile{workerCount: 2, minRunTime: 500 * time.Microsecond, maxRunTime: 1500 * time.Microsecond}
	s.syncTime, s.maxClockSkew, s.hasDiscovery = 4*time.Millisecond, 0.002, true
	s.history.HasFaults = true
}

// applyOptions overrides the scenario's group size and tuning.
func (s *simulation) applyOptions() {
	if s.options.GroupSize != 0 {
		s.groupSize = s.options.GroupSize
	}
	if err := overrideTuning(&s.tuning, s.options.TuningOverrides); err != nil {
		panic(err) // Run has validated the overrides.
	}
}

// createMesh starts the founder, and the other devices at random times within rampTime.
func (s *simulation) createMesh(deviceCount int, rampTime time.Duration) {
	s.applyOptions()
	s.tracef("%d devices, groups of %d, discovery: %t, %+v, %+v, %+v", deviceCount, s.groupSize, s.hasDiscovery, s.tuning, s.link, s.executor)
	s.startNewDevice(s.addSlot())
	s.startJoinStorm(deviceCount-1, rampTime)
	if s.options.HasUnequalDevices {
		s.scheduleBriefStall()
	}
	s.runFor(rampTime)
}

// startJoinStorm starts deviceCount new devices at random times within duration.
func (s *simulation) startJoinStorm(deviceCount int, duration time.Duration) {
	for range deviceCount {
		s.schedule(s.random.drawDuration(0, duration), func() { s.startNewDevice(s.addSlot()) })
	}
}

// zeroableTuningFields may be 0. A zero in another field can make a timer fire forever within one step.
var zeroableTuningFields = []string{"StragglerTimeouts", "SaveDelay", "MaxFormerShards", "MaxFlatViewSize", "BarrierInterval", "MaxPollSize", "MaxMarkedShare", "SpareWitnessCount"}

// overrideTuning sets the fields of tuning that overrides names.
func overrideTuning(tuning *machine.Tuning, overrides map[string]string) error {
	for name, text := range overrides {
		field := reflect.ValueOf(tuning).Elem().FieldByName(name)
		if !field.IsValid() {
			return fmt.Errorf("unknown tuning field %q; the fields and their defaults are %+v", name, machine.DefaultTuning())
		}
		var value any
		var err error
		switch {
		case field.Type() == reflect.TypeFor[time.Duration]():
			value, err = time.ParseDuration(text)
		case field.Kind() == reflect.Bool:
			value, err = strconv.ParseBool(text)
		case field.CanFloat():
			value, err = strconv.ParseFloat(text, 64)
		default:
			value, err = strconv.ParseInt(text, 10, 64)
		}
		if err != nil {
			return fmt.Errorf("tuning field %s: %w", name, err)
		}
		field.Set(reflect.ValueOf(value).Convert(field.Type()))
		if strings.HasPrefix(text, "-") || field.IsZero() && field.Kind() != reflect.Bool && !slices.Contains(zeroableTuningFields, name) {
			return fmt.Errorf("tuning field %s is %s; expected a positive value", name, text)
		}
	}
	return nil
}
