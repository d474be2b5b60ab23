package sim

import (
	"reflect"
	"slices"
	"time"
	"unsafe"

	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
)

const (
	replacementInterval = 100 * time.Millisecond
	// lastingDeviceCount devices of the endurance scenario are never replaced.
	lastingDeviceCount   = 3
	footprintPeriodCount = 8
	// footprintSampleCount samples give a period's footprint, which varies with the checkpoint interval and the transfers in progress.
	footprintSampleCount = 32
	// maxFootprintGrowth bounds the ratio of the last period's footprint to the second's; the first fills the view history.
	maxFootprintGrowth = 1.5
)

// runEndurance replaces devices around a few that stay, as fast as repair allows, and fails if the protocol state of those grows.
func runEndurance(s *simulation) {
	s.formMesh(s.options.DeviceCount)
	lasting := slices.Clone(s.listDevices()[:min(lastingDeviceCount, s.options.DeviceCount-1)])
	s.startLoad(s.getMixedLoad(), s.options.Duration)
	var diskSizes, elementCounts [footprintPeriodCount]int
	joinCount := 0
	for period := range footprintPeriodCount {
		for range footprintSampleCount {
			joinCount += s.replaceDevices(lasting, s.options.Duration/footprintPeriodCount/footprintSampleCount)
			for _, d := range lasting {
				diskSizes[period] = max(diskSizes[period], ledger.New(d.process).MeasureProtocolState())
				elementCounts[period] = max(elementCounts[period], countElements(reflect.ValueOf(d.process.core), map[unsafe.Pointer]bool{}))
			}
		}
		s.addNote("after %d joins, in view %d: at most %d bytes on disk besides records, %d objects and elements in memory", joinCount, s.latestView.Epoch, diskSizes[period], elementCounts[period])
	}
	isHistoryFull := int(s.latestView.Epoch)/footprintPeriodCount >= s.tuning.ViewHistoryLength
	for _, sizes := range [...][footprintPeriodCount]int{diskSizes, elementCounts} {
		if isHistoryFull && float64(sizes[footprintPeriodCount-1]) > maxFootprintGrowth*float64(sizes[1]) {
			s.fail("unbounded-state", "a lasting device's footprint grew as %v", sizes)
		}
	}
	s.finishScenario()
}

// replaceDevices replaces members other than lasting by new devices for duration, and returns their number.
func (s *simulation) replaceDevices(lasting []*device, duration time.Duration) (joinCount int) {
	for endTime := s.now + duration; s.now < endTime; s.runFor(replacementInterval) {
		victim := s.drawProcess(func(p *process) bool { return p.isMember() && !slices.Contains(lasting, p.device) })
		if victim != nil && s.isRedundant(victim) {
			s.startNewDevice(victim.device.slot)
			joinCount++
		}
	}
	return joinCount
}

// isRedundant reports whether, without victim, two thirds of the latest view run and each of victim's groups has a majority of voters.
func (s *simulation) isRedundant(victim *process) bool {
	countOthers := func(members []*model.Member, matches func(*process) bool) (count int) {
		for _, member := range members {
			if p := s.findProcess(&member.Peer); p != nil && p != victim && isJoined(p) && matches(p) {
				count++
			}
		}
		return count
	}
	view := s.latestView
	for shard := range model.Shard(s.tuning.ShardCount) {
		group := view.GetGroup(shard)
		if group.FindProcess(victim.peer) >= 0 && 2*countOthers(group.Members, func(p *process) bool { return s.isVoter(p, shard) }) <= len(group.Members) {
			return false
		}
	}
	return 3*countOthers(view.Members, isAnyProcess) >= 2*len(view.Members)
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
