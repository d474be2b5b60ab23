package node

import (
	"sync/atomic"

	"cepheid.example/ceres/internal/protocol/wire"
)

// typeCounters has one counter for each wire.MessageType.
type typeCounters [1 << 8]atomic.Uint64

// makeMap returns the nonzero counters by type name.
func (c *typeCounters) makeMap() map[string]uint64 {
	values := map[string]uint64{}
	for index := range c {
		if value := c[index].Load(); value > 0 {
			values[wire.MessageType(index).String()] = value
		}
	}
	return values
}

type messageCounters struct{ counts, sizes typeCounters }

func (c *messageCounters) addMessage(message wire.Message, size, copyCount int) {
	messageType := wire.GetMessageType(message)
	c.counts[messageType].Add(uint64(copyCount))
	c.sizes[messageType].Add(uint64(size * copyCount))
}
