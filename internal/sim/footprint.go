package sim

import (
	"reflect"
	"slices"
	"time"
	"unsafe"

	"cepheid.example/ceres/internal/ledger"
	"cepheid.example/ceres/internal/placement"
)

const (
	replacementInterval = 6 * time.Second
	// lastingDeviceCount devices of the endurance scenario are never replaced.
	lastingDeviceCount   = 3
	footprintPeriodCount = 4
	// maxFootprintGrowth bounds the ratio of the last period's footprint to the second's; the first fills the view history.
	maxFootprintGrowth = 1.5
)

// runEndurance replaces devices around a few that stay, and fails if the protocol state of those grows.
func runEndurance(s *simulation) {
	s.formMesh(s.options.DeviceCount)
	lasting := slices.Clone(s.listDevices()[:min(lastingDeviceCount, s.options.DeviceCount-1)])
	s.startLoad(s.getMixedLoad(), s.options.Duration)
	var diskSizes, elementCounts [footprintPeriodCount]int
	joinCount := 0
	for period := range footprintPeriodCount {
		for range max(1, s.options.Duration/footprintPeriodCount/replacementInterval) {
			if victim := s.drawProcess(func(p *process) bool { return !slices.Contains(lasting, p.device) }); victim != nil {
				s.startNewDevice(victim.device.slot)
				joinCount++
			}
			s.runFor(replacementInterval)
		}
		for _, d := range lasting {
			diskSizes[period] = max(diskSizes[period], ledger.New(d.process).MeasureProtocolState())
			elementCounts[period] = max(elementCounts[period], countElements(reflect.ValueOf(d.process.core), map[unsafe.Pointer]bool{}))
		}
		s.addNote("after %d joins, in view %d: %d bytes on disk besides records, %d objects and elements in memory", joinCount, s.latestView.Epoch, diskSizes[period], elementCounts[period])
	}
	for _, sizes := range [...][footprintPeriodCount]int{diskSizes, elementCounts} {
		if isHistoryFull := joinCount/2 >= s.tuning.ViewHistoryLength; isHistoryFull && float64(sizes[footprintPeriodCount-1]) > maxFootprintGrowth*float64(sizes[1]) {
			s.fail("unbounded-state", "a lasting device's footprint grew as %v", sizes)
		}
	}
	s.finishScenario()
}

// countElements counts the objects, slice elements and map entries that value reaches, outside the simulator.
func countElements(value reflect.Value, visited map[unsafe.Pointer]bool) (count int) {
	switch value.Kind() {
	case reflect.Pointer:
		isShared := value.Type() == reflect.TypeFor[*process]() || value.Type() == reflect.TypeFor[*placement.Cache]()
		if value.IsNil() || isShared || visited[value.UnsafePointer()] {
			return 0
		}
		visited[value.UnsafePointer()] = true
		return 1 + countElements(value.Elem(), visited)
	case reflect.Interface:
		return countElements(value.Elem(), visited)
	case reflect.Struct:
		for index := range value.NumField() {
			count += countElements(value.Field(index), visited)
		}
	case reflect.Map, reflect.Slice:
		for _, element := range value.Seq2() {
			count += 1 + countElements(element, visited)
		}
	default:
	}
	return count
}
