package blob

import (
	"fmt"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// Job messages wait in the same queue as the chunks, and are dropped with them.
func TestManySendersKeepASharedQueueShort(t *testing.T) {
	for _, test := range []struct {
		senderCount   int
		bitsPerSecond float64
		startInterval time.Duration
	}{
		{4, 10e6, time.Second}, {16, 10e6, 300 * time.Millisecond}, {48, 10e6, 0}, {48, 10e6, 100 * time.Millisecond}, {12, 2e6, time.Second},
	} {
		runVirtual(t, fmt.Sprintf("%+v", test), func(t *testing.T) {
			const idealTime = 20 * time.Second
			devices := newTestNetwork(t, 2*test.senderCount, fieldLink, 1)
			senders, receivers := devices[:test.senderCount], devices[test.senderCount:]
			backhaul := &bottleneck{profile: fieldLink.withRate(test.bitsPerSecond)}
			backhaul.profile.maxQueueDelay = 100 * time.Millisecond
			var refs []model.BlobRef
			for index, sender := range senders {
				sender.uplink = backhaul
				refs = append(refs, sender.put(makeRandomBytes(int(idealTime.Seconds()*test.bitsPerSecond/8)/len(senders), byte(index))))
			}
			start, stopSampling := time.Now(), sampleQueueDelay(senders[0])
			var results []<-chan fetchResult
			for index, receiver := range receivers {
				results = append(results, receiver.startFetch(refs[index], senders[index]))
				time.Sleep(test.startInterval)
			}
			time.Sleep(idealTime - time.Since(start))
			delays := stopSampling()
			for index, receiver := range receivers {
				receiver.waitForBlob(refs[index], results[index])
			}
			requireAtMost(t, "duration", time.Since(start), idealTime*3/2)
			requireAtMost(t, "median queue delay", getPercentile(delays, 50), 30*time.Millisecond)
			requireAtMost(t, "90th percentile of the queue delay", getPercentile(delays, 90), 60*time.Millisecond)
		})
	}
}

func TestRelayedFetchLeavesOnlyAFailedSource(t *testing.T) {
	runVirtual(t, "slow and then dead", func(t *testing.T) {
		devices := newTestNetwork(t, 3, fieldLink, 1)
		relay, origin, receiver := devices[0], devices[1], devices[2]
		relay.uplink.profile.bitsPerSecond = 1e6
		data := makeRandomBytes(1<<20, 1)
		ref := origin.put(data)
		relay.put(data)
		results := make(chan fetchResult, 1)
		receiver.exchange.Fetch([]model.BlobRef{ref}, []model.Peer{relay.peer, origin.peer}, Relayed, func(err error) { results <- fetchResult{err: err} })
		time.Sleep(5 * time.Second)
		requireAtMost(t, "copies sent by the origin", origin.countCopiesSent(ref), 0.01)
		relay.disconnect()
		receiver.waitForBlob(ref, results)
	})
}
