package model

import "slices"

// PeakStepsPerHour and peakHours give the span of the field size (V6).
const (
	PeakStepsPerHour = 120
	peakHours        = 24
)

// PeakMemberCounts holds the highest number of present members in each recent hour. Its time
// advances in steps of Tuning.PeakStepInterval, and only while jobs can commit.
type PeakMemberCounts struct {
	StepCount uint64
	// HourPeaks is a ring. The extra element is the hour in progress.
	HourPeaks [peakHours + 1]uint32
}

// Advance returns the peak history after stepCount steps in which presentCount members were present.
func (c PeakMemberCounts) Advance(stepCount uint32, presentCount int) PeakMemberCounts {
	const length = uint64(len(c.HourPeaks))
	previousHour := c.StepCount / PeakStepsPerHour
	c.StepCount += uint64(stepCount)
	hour := c.StepCount / PeakStepsPerHour
	for offset := range min(hour-previousHour, length) {
		c.HourPeaks[(hour-offset)%length] = uint32(presentCount)
	}
	c.HourPeaks[hour%length] = max(c.HourPeaks[hour%length], uint32(presentCount))
	return c
}

// LimitFieldSize returns the peak history with no peak above limit.
func (c PeakMemberCounts) LimitFieldSize(limit uint32) PeakMemberCounts {
	for index, peak := range c.HourPeaks {
		c.HourPeaks[index] = min(peak, limit)
	}
	return c
}

// GetFieldSize returns the most members that were present at once in the last 24 hours.
func (c PeakMemberCounts) GetFieldSize() int { return int(slices.Max(c.HourPeaks[:])) }
