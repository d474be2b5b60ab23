package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func readDisk(d *disk) map[string]string {
	content := map[string]string{}
	d.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		content[string(key)] = string(value)
		return true
	})
	return content
}

// TestCrashRestoresStepBoundary compares the disk with a list of full copies, one per unsynced step.
func TestCrashRestoresStepBoundary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d, states := newDisk(), []map[string]string{{}}
		image, imageState := d.clone(), states[0]
		t.Repeat(map[string]func(*rapid.T){
			"step": func(t *rapid.T) {
				state := maps.Clone(states[len(states)-1])
				for index, key := range rapid.SliceOfN(rapid.StringMatching(`[a-c]{1,2}`), 1, 4).Draw(t, "keys") {
					if value := rapid.StringMatching(`[x-z]{0,2}`).Draw(t, "value"); value == "" && index > 0 {
						d.Delete([]byte(key))
						delete(state, key)
					} else {
						d.Set([]byte(key), []byte(value+"!"))
						state[key] = value + "!"
					}
				}
				d.finishStep()
				states = append(states, state)
			},
			"sync": func(t *rapid.T) {
				stepCount := rapid.IntRange(0, len(states)-1).Draw(t, "stepCount")
				d.persistSteps(stepCount)
				states = states[stepCount:]
			},
			"crash": func(t *rapid.T) {
				keptCount := rapid.IntRange(0, len(states)-1).Draw(t, "keptCount")
				d.crash(keptCount)
				states = states[keptCount : keptCount+1]
			},
			"clone": func(*rapid.T) { image, imageState = d.clone(), states[len(states)-1] },
			"": func(t *rapid.T) {
				if content, expected := readDisk(d), states[len(states)-1]; !maps.Equal(content, expected) {
					t.Fatalf("disk holds %v; expected %v", content, expected)
				}
				if content := readDisk(image); !maps.Equal(content, imageState) {
					t.Fatalf("clone holds %v; expected %v", content, imageState)
				}
			},
		})
	})
}

func TestQueuePopsEarliestEvent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue eventQueue
		var queued []int
		for _, value := range rapid.SliceOfN(rapid.IntRange(-40, 100), 0, 300).Draw(t, "operations") {
			if value >= 0 {
				queue.push(time.Duration(value), event{size: value})
				queued = append(queued, value)
			} else if len(queued) > 0 {
				slices.Sort(queued)
				if at, popped := queue.pop(); int(at) != queued[0] || popped.size != queued[0] {
					t.Fatalf("pop returned event %d at %d; expected %d", popped.size, at, queued[0])
				}
				queued = queued[1:]
			}
		}
	})
}
