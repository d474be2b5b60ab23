package model

import "encoding/binary"

// earlierPeakTag is the extension of a ViewChange that holds the argument of SetEarlierPeak.
const earlierPeakTag ExtensionTag = 2

// SetEarlierPeak makes the field size of the next view at least memberCount. Only the successor of a view of disk format 1 or 2 needs that.
func (c *ViewChange) SetEarlierPeak(memberCount int) {
	c.Extensions = c.Extensions.WithField(earlierPeakTag, string(binary.AppendUvarint(nil, uint64(memberCount))))
}

// GetEarlierPeak returns the argument of SetEarlierPeak, or 0.
func (c *ViewChange) GetEarlierPeak() int {
	memberCount, _ := binary.Uvarint([]byte(c.Extensions.Decode()[earlierPeakTag]))
	return int(memberCount)
}

// repeatedDeparturesTag is the extension of a ViewChange that holds the argument of SetRepeatedDepartureCount.
const repeatedDeparturesTag ExtensionTag = 3

// SetRepeatedDepartureCount records how many of Removed leave for good without lowering FieldSizeLimit, because an earlier departure has.
func (c *ViewChange) SetRepeatedDepartureCount(count int) {
	if count > 0 {
		c.Extensions = c.Extensions.WithField(repeatedDeparturesTag, string(binary.AppendUvarint(nil, uint64(count))))
	}
}

// CountDepartures returns how many of Removed leave for good, given the fieldSize of the earlier view. It is meaningless for a resize.
func (c *ViewChange) CountDepartures(fieldSize int) int {
	repeatedCount, _ := binary.Uvarint([]byte(c.Extensions.Decode()[repeatedDeparturesTag]))
	return fieldSize - int(c.FieldSizeLimit) + int(repeatedCount)
}
