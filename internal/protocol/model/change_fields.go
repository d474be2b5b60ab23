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
