package model

import "slices"

const (
	// RecentCensusSteps is the number of steps for which a view remembers how many members were present (V6).
	// At 30 s each, a mesh that loses a tenth of its devices each minute keeps 56% of that number.
	RecentCensusSteps = 10
	// censusStepsPerHour and censusHours give the span of the daily peak.
	censusStepsPerHour = 120
	censusHours        = 24
)

// Census holds the highest numbers of present members in the recent past. Its time
// advances in steps of Tuning.CensusInterval, and only while the mesh has a quorum.
type Census struct {
	StepCount uint64
	// Both arrays are rings. The extra element is the step or hour in progress.
	StepPeaks [RecentCensusSteps + 1]uint32
	HourPeaks [censusHours + 1]uint32
}

// Advance returns the census after stepCount steps in which presentCount members were present.
func (c Census) Advance(stepCount uint32, presentCount int) Census {
	previous := c.StepCount
	c.StepCount += uint64(stepCount)
	advanceRing(c.StepPeaks[:], previous, c.StepCount, uint32(presentCount))
	advanceRing(c.HourPeaks[:], previous/censusStepsPerHour, c.StepCount/censusStepsPerHour, uint32(presentCount))
	return c
}

func advanceRing(peaks []uint32, previous, current uint64, count uint32) {
	length := uint64(len(peaks))
	for offset := range min(current-previous, length) {
		peaks[(current-offset)%length] = count
	}
	peaks[current%length] = max(peaks[current%length], count)
}

// GetRecentPeak returns the most members that were present at once in the last RecentCensusSteps steps.
func (c Census) GetRecentPeak() int { return int(slices.Max(c.StepPeaks[:])) }

// GetDailyPeak returns the most members that were present at once in the last 24 hours.
func (c Census) GetDailyPeak() int { return int(slices.Max(c.HourPeaks[:])) }
