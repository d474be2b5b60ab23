package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// requireOutboxStates expects every device that is not in expected to have no sheets.
func (s *simulation) requireOutboxStates(origin *device, expected map[model.DeviceID]model.OutboxState) {
	var survey model.OutboxSurvey
	p := origin.process
	p.scheduleCallback(0, func() { p.core.SurveyOutboxes(func(result model.OutboxSurvey) { survey = result }) })
	if !s.runUntil(4*time.Second, func() bool { return survey.States != nil }) {
		s.fail("no-progress", "the survey of %s has not ended", origin.name)
	}
	for id, expectedState := range expected {
		if state, isFound := survey.States[id]; !isFound || state != expectedState {
			s.fail("outbox-survey", "%v has the state %d (found: %t); expected %d", id, state, isFound, expectedState)
		}
	}
	for id, state := range survey.States {
		if _, isExpected := expected[id]; !isExpected && state != model.OutboxHasNoSheets {
			s.fail("outbox-survey", "%v has the state %d; expected no sheets", id, state)
		}
	}
	if survey.UnnamedCount != 0 {
		s.fail("outbox-survey", "UnnamedCount is %d; expected 0", survey.UnnamedCount)
	}
}

func TestOutboxSurveyNamesEveryDevice(t *testing.T) {
	t.Parallel()
	for _, deviceCount := range []int{6, 120} {
		runOnSeeds(t, func(s *simulation) {
			s.tuning.ShardCount = 4
			s.formMesh(deviceCount)
			s.runFor(3 * time.Second)
			devices := s.listDevices()
			s.requireOutboxStates(devices[0], nil)

			devices[1].process.core.SetHasQueuedSheets(true)
			devices[2].process.core.SetHasQueuedSheets(true)
			s.crashDevices(devices[3:4])
			expected := map[model.DeviceID]model.OutboxState{devices[1].id: model.OutboxHasSheets, devices[2].id: model.OutboxHasSheets, devices[3].id: model.OutboxUnknown}
			s.requireOutboxStates(devices[4], expected)

			s.runFor(10 * time.Second)
			joiner := s.startNewDevice(s.addSlot())
			s.runFor(15 * time.Second)
			s.requireOutboxStates(joiner, expected)

			s.startDevices(devices[3:4])
			s.runFor(15 * time.Second)
			delete(expected, devices[3].id)
			s.requireOutboxStates(joiner, expected)
		})
	}
}
