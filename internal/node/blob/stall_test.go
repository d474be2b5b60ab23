package blob

import (
	"errors"
	"maps"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestChainBypassesMemberThatLosesChunks(t *testing.T) {
	for name, test := range map[string]struct{ dropsSent, dropsReceived bool }{"sent": {true, false}, "received": {false, true}, "both": {true, true}} {
		runVirtual(t, name, func(t *testing.T) {
			devices := newTestNetwork(t, 7, fieldLink, 1)
			devices[2].dropsSentChunks, devices[2].dropsReceivedChunks = test.dropsSent, test.dropsReceived
			ref := devices[0].put(makeRandomBytes(100_000, 1))
			results := startChain(devices, ref)
			limited := results[2]
			delete(results, 2)
			requireAtMost(t, "duration", waitForChain(t, devices, ref, results), 5*time.Second)
			if result := <-limited; (result.err != nil) != test.dropsReceived || result.duration > 30*time.Second {
				t.Errorf("the limited member's fetch ends with %v after %v", result.err, result.duration)
			}
		})
	}
}

func TestFetchBypassesUnreadableFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		devices := newTestNetwork(t, 3, fieldLink, 1)
		data := makeRandomBytes(100_000, 1)
		ref := devices[0].put(data)
		devices[1].put(data)
		path, err := devices[0].store.GetPath(ref)
		requireNoError(t, err)
		// A directory opens, and then fails every read.
		requireNoError(t, errors.Join(os.Rename(path, path+".original"), os.Mkdir(path, 0o700)))
		requireAtMost(t, "duration", devices[2].waitForBlob(ref, devices[2].startFetch(ref, devices[0], devices[1])), 2*time.Second)
		if _, isFound := devices[0].store.Lookup(ref.Digest); isFound {
			t.Error("Lookup finds the unreadable file")
		}

		// A fetch without a source reads the file again.
		requireNoError(t, errors.Join(os.Remove(path), os.Rename(path+".original", path)))
		devices[0].waitForBlob(ref, devices[0].startFetch(ref))
	})
}

func TestLaterChainsDoNotWaitForStalledMembers(t *testing.T) {
	for name, dropsSent := range map[string]bool{"sent": true, "received": false} {
		runVirtual(t, name, func(t *testing.T) {
			devices := newTestNetwork(t, 7, fieldLink, 1)
			for _, device := range devices[1:4] {
				device.dropsSentChunks, device.dropsReceivedChunks = dropsSent, !dropsSent
			}
			var duration time.Duration
			for seed := range 2 {
				// Each chunk is full, so none of them passes.
				ref := devices[0].put(makeRandomBytes(35*chunkSize, byte(seed)))
				results := startChain(devices, ref)
				maps.DeleteFunc(results, func(index int, _ <-chan fetchResult) bool { return index < 4 })
				duration = waitForChain(t, devices, ref, results)
			}
			requireAtMost(t, "duration of the second chain", duration, 1500*time.Millisecond)
		})
	}
}

func TestStalledSourceSuppliesBlobsOnceItsChunksPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		devices := newTestNetwork(t, 3, fieldLink, 1)
		devices[0].dropsSentChunks = true
		if result := <-devices[1].startFetch(devices[0].put(makeRandomBytes(35*chunkSize, 1)), devices[0]); result.err == nil {
			t.Fatal("the fetch has succeeded without chunks")
		}
		devices[0].configure(func() { devices[0].dropsSentChunks = false })
		ref := devices[0].put(makeRandomBytes(35*chunkSize, 2))
		requireAtMost(t, "duration", waitForChain(t, devices, ref, startChain(devices, ref)), 1500*time.Millisecond)
	})
}
