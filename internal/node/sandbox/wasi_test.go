package sandbox

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"
)

//go:generate wat2wasm testdata/poll.wat -o testdata/poll.wasm

func TestPollReportsTheEarliestEvents(t *testing.T) {
	const eventRead, clockMonotonic = 1, 1
	type subscription struct {
		kind, descriptorOrClock, flags byte
		timeout                        time.Duration
	}
	pool, module := newTestPool(t, Config{}), loadModule(t, "poll")
	for name, test := range map[string]struct {
		subscriptions []subscription
		expected      [][2]byte // the index and the errno of each event
		expectedDelay time.Duration
	}{
		"streams":  {[]subscription{{timeout: time.Hour}, {kind: eventRead}, {eventWrite, 2, 0, 0}, {eventWrite, 3, 0, 0}}, [][2]byte{{1, 0}, {2, 0}, {3, errnoBadDescriptor}}, 0},
		"timeouts": {[]subscription{{timeout: time.Hour}, {timeout: time.Second}}, [][2]byte{{1, 0}}, time.Second},
		"absolute": {
			[]subscription{{eventClock, clockRealtime, flagAbsoluteTime, (clockOrigin + 2) * time.Second}, {eventClock, clockMonotonic, flagAbsoluteTime, time.Minute}},
			[][2]byte{{0, 0}}, 2 * time.Second,
		},
	} {
		input := make([]byte, len(test.subscriptions)*subscriptionSize)
		for index, next := range test.subscriptions {
			encoded := input[index*subscriptionSize:]
			encoded[0], encoded[8], encoded[16], encoded[40] = byte(index), next.kind, next.descriptorOrClock, next.flags
			binary.LittleEndian.PutUint64(encoded[24:], uint64(next.timeout))
		}
		result := runRequest(t, pool, makeRequest(t, module, input))
		var events [][2]byte
		for event := range slices.Chunk(result.Output[8:], eventSize) {
			events = append(events, [2]byte{event[0], event[8]})
		}
		if delay := time.Duration(binary.LittleEndian.Uint64(result.Output)) - clockStep; delay != test.expectedDelay || !slices.Equal(events, test.expected) {
			t.Errorf("%s: events %v after %v; expected %v after %v", name, events, delay, test.expected, test.expectedDelay)
		}
		if result.ExitCode != errnoNotSocket {
			t.Errorf("sock_shutdown of stdout returned %d; expected %d", result.ExitCode, errnoNotSocket)
		}
	}
}
