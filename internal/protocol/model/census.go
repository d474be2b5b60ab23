package model

import "slices"

// CensusStepsPerHour and censusHours give the span of the field size (V6).
const (
	CensusStepsPerHour = 120
	censusHours        = 24
)

// Census holds the highest number of present members in each recent hour. Its time
// advances in steps of Tuning.CensusInterval, and only while jobs can commit.
type Census struct {
	StepCount uint64
	// HourPeaks is a ring. The extra element is the hour in progress.
	HourPeaks [censusHours + 1]uint32
}

// Advance returns the census after stepCount steps in which presentCount members were present.
func (c Census) Advance(stepCount uint32, presentCount int) Census {
	const length = uint64(len(c.HourPeaks))
	previousHour := c.StepCount / CensusStepsPerHour
	c.StepCount += uint64(stepCount)
	hour := c.StepCount / CensusStepsPerHour
	for offset := range min(hour-previousHour, length) {
		c.HourPeaks[(hour-offset)%length] = uint32(presentCount)
	}
	c.HourPeaks[hour%length] = max(c.HourPeaks[hour%length], uint32(presentCount))
	return c
}

// LimitFieldSize returns the census with no peak above limit.
func (c Census) LimitFieldSize(limit uint32) Census {
	for index, peak := range c.HourPeaks {
		c.HourPeaks[index] = min(peak, limit)
	}
	return c
}

// GetFieldSize returns the most members that were present at once in the last 24 hours.
func (c Census) GetFieldSize() int { return int(slices.Max(c.HourPeaks[:])) }
