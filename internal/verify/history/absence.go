package history

import (
	"cmp"
	"slices"
	"time"
)

func sortIntervals(intervals []Interval) []Interval {
	return slices.SortedFunc(slices.Values(intervals), func(a, b Interval) int { return cmp.Compare(a.Start, b.Start) })
}

func (i Interval) contains(instant time.Duration) bool { return i.Start <= instant && instant < i.End }

func indexProcesses(processes []Process) map[DeviceID][]Process {
	processesByDevice := map[DeviceID][]Process{}
	for _, process := range processes {
		processesByDevice[process.Device] = append(processesByDevice[process.Device], process)
	}
	return processesByDevice
}

// isAbsent reports whether the recorder knows that device is stopped or on a minority side at instant.
func (c *checker) isAbsent(device DeviceID, instant time.Duration) bool {
	processes := c.processes[device]
	return len(processes) > 0 && !slices.ContainsFunc(processes, func(process Process) bool {
		return process.contains(instant) && !slices.ContainsFunc(c.cuts, func(cut cut) bool { return cut.contains(instant) && cut.isMinority[process.Node] })
	})
}

// findGroupAbsences returns the periods after job was saved in which at least half of the group of its latest receipt was absent.
func (c *checker) findGroupAbsences(job *jobHistory) []Interval {
	latest := &Receipt{}
	for _, operation := range job.operations {
		if operation.Receipt != nil && operation.Receipt.Epoch > latest.Epoch {
			latest = operation.Receipt
		}
	}
	boundaries := []time.Duration{job.firstSaved.End, Forever}
	for _, cut := range c.cuts {
		boundaries = append(boundaries, cut.Start, cut.End)
	}
	for _, device := range latest.Group {
		for _, process := range c.processes[device] {
			boundaries = append(boundaries, process.Start, process.End)
		}
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	var absences []Interval
	for index, start := range boundaries[:len(boundaries)-1] {
		presentCount := len(slices.DeleteFunc(slices.Clone(latest.Group), func(device DeviceID) bool { return c.isAbsent(device, start) }))
		if start >= job.firstSaved.End && len(latest.Group) > 0 && 2*presentCount <= len(latest.Group) {
			absences = append(absences, Interval{start, boundaries[index+1]})
		}
	}
	return absences
}
