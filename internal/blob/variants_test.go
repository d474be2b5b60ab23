//go:build experiment

package blob

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"cepheid.example/ceres/internal/model"
)

// putParts stores 8 MiB as one blob per parallel stream.
func putParts(device *testDevice, seed byte) (refs []model.BlobRef) {
	for part := range slices.Chunk(makeRandomBytes(MaxSize, seed), MaxSize/max(experiment.streamCount, 1)) {
		refs = append(refs, device.put(part))
	}
	return refs
}

func measureChain(t *testing.T, length int, profile linkProfile, seed uint64) []float64 {
	devices := newTestNetwork(t, length+1, profile, seed)
	refs, start, stop := putParts(devices[0], 1), time.Now(), sampleQueueDelay(devices[0])
	var results []<-chan fetchResult
	for _, ref := range refs {
		for i := 1; i <= length; i++ {
			results = append(results, devices[i].startFetch(ref, devices[i-1]))
		}
	}
	for _, pending := range results {
		requireNoError(t, (<-pending).err)
	}
	delays := stop()
	return []float64{time.Since(start).Seconds(), getPercentile(delays, 50).Seconds() * 1000, getPercentile(delays, 99).Seconds() * 1000}
}

// measureFairness returns the percentage of the link that a transfer which
// starts 1 s after another one gets from 2.5 s to 4 s, and the median queue in ms.
func measureFairness(t *testing.T, secondSender int, seed uint64) []float64 {
	devices := newTestNetwork(t, 4, fieldLink, seed)
	devices[1].uplink = devices[0].uplink
	for i, sender := range []*testDevice{devices[0], devices[secondSender]} {
		for _, ref := range putParts(sender, byte(i)) {
			devices[2+i].startFetch(ref, sender)
		}
		time.Sleep(time.Second)
	}
	time.Sleep(500 * time.Millisecond)
	devices[0].configure(func() { devices[2].receivedBytes, devices[3].receivedBytes = 0, 0 })
	stop := sampleQueueDelay(devices[0])
	time.Sleep(1500 * time.Millisecond)
	var share float64
	devices[0].configure(func() {
		share = 100 * float64(devices[3].receivedBytes) / float64(devices[2].receivedBytes+devices[3].receivedBytes)
	})
	return []float64{share, getPercentile(stop(), 50).Seconds() * 1000}
}

// measureBacklog queues 24 blobs of 1 to 2 MiB at one sender.
func measureBacklog(t *testing.T, seed uint64) []float64 {
	devices := newTestNetwork(t, 2, fieldLink, seed)
	start, stop := time.Now(), sampleQueueDelay(devices[0])
	var results []<-chan fetchResult
	for i := range 24 {
		results = append(results, devices[1].startFetch(devices[0].put(makeRandomBytes(1<<20+i*7%24*45000, byte(i))), devices[0]))
	}
	for _, pending := range results {
		requireNoError(t, (<-pending).err)
	}
	delays := stop()
	return []float64{time.Since(start).Seconds(), getPercentile(delays, 50).Seconds() * 1000, getPercentile(delays, 99).Seconds() * 1000}
}

// measureSources fetches one quarter of 8 MiB from each of four holders.
func measureSources(t *testing.T, seed uint64) []float64 {
	devices := newTestNetwork(t, 5, fieldLink, seed)
	start := time.Now()
	var results []<-chan fetchResult
	for i, holder := range devices[1:] {
		results = append(results, devices[0].startFetch(holder.put(makeRandomBytes(MaxSize/4, byte(i))), holder))
	}
	for _, pending := range results {
		requireNoError(t, (<-pending).err)
	}
	return []float64{time.Since(start).Seconds()}
}

func TestCompareControllers(t *testing.T) {
	reno := func() congestionVariant { return renoVariant{} }
	lossless := fieldLink
	lossless.loss = 0
	for _, option := range []struct {
		name    string
		options experimentOptions
	}{
		{"reno", experimentOptions{makeVariant: reno}},
		{"reno-4", experimentOptions{makeVariant: reno, streamCount: 4}},
		{"reno-8", experimentOptions{makeVariant: reno, streamCount: 8}},
		{"reno-16", experimentOptions{makeVariant: reno, streamCount: 16}},
		{"fixed-160", experimentOptions{makeVariant: func() congestionVariant { return fixedVariant{160} }}},
		{"rate", experimentOptions{makeVariant: func() congestionVariant { return &rateVariant{} }}},
		{"delay", experimentOptions{}},
		{"delay-rtt", experimentOptions{usesRoundTripDelay: true}},
		{"delay-unpaced", experimentOptions{isUnpaced: true}},
		{"delay-undrained", experimentOptions{skipsDrain: true}},
	} {
		t.Run(option.name, func(t *testing.T) {
			experiment = option.options
			for _, scenario := range []struct {
				name    string
				measure func(t *testing.T, seed uint64) []float64
			}{
				{"hop", func(t *testing.T, seed uint64) []float64 { return measureChain(t, 1, fieldLink, seed) }},
				{"chain", func(t *testing.T, seed uint64) []float64 { return measureChain(t, 8, fieldLink, seed) }},
				{"lossless", func(t *testing.T, seed uint64) []float64 { return measureChain(t, 1, lossless, seed) }},
				{"5mbit", func(t *testing.T, seed uint64) []float64 { return measureChain(t, 1, fieldLink.withRate(5e6), seed) }},
				{"one-sender", func(t *testing.T, seed uint64) []float64 { return measureFairness(t, 0, seed) }},
				{"two-senders", func(t *testing.T, seed uint64) []float64 { return measureFairness(t, 1, seed) }},
				{"backlog", measureBacklog},
				{"four-sources", measureSources},
			} {
				var columns [3][]float64
				for seed := range uint64(5) {
					synctest.Test(t, func(t *testing.T) {
						for i, value := range scenario.measure(t, seed) {
							columns[i] = append(columns[i], value)
						}
					})
				}
				fmt.Printf("%-16s %-13s", option.name, scenario.name)
				for _, values := range columns {
					if slices.Sort(values); len(values) > 0 {
						fmt.Printf("  %.2f (%.2f-%.2f)", values[2], values[0], values[4])
					}
				}
				fmt.Println()
			}
		})
	}
}
