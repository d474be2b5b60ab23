package repair

import (
	"crypto/subtle"
	"math"
	"slices"
	"testing"

	"cepheid.example/ceres/internal/ledger"
	"cepheid.example/ceres/internal/model"
)

// This file implements range-based set reconciliation on the same ledger, for comparison.
// Messages are not encoded; their sizes follow the wire format's rules.

const (
	rangeFanOut = 16
	// rangeBoundSize is a sequence, as a varint, and a flag.
	rangeBoundSize   = 4
	rangeMessageSize = 24
)

// sequenceRange holds the records with from <= sequence < to.
type sequenceRange struct{ from, to uint64 }

func listRange(records *ledger.Ledger, bounds sequenceRange) (positions []model.Position) {
	records.ScanCommitted(0, model.Position{Sequence: bounds.from}, func(entry ledger.Entry) bool {
		if entry.Position.Sequence < bounds.to {
			positions = append(positions, entry.Position)
		}
		return entry.Position.Sequence < bounds.to
	})
	return positions
}

func fingerprintRange(positions []model.Position) (fingerprint model.JobKey) {
	for _, position := range positions {
		subtle.XORBytes(fingerprint[:], fingerprint[:], position.Key[:])
	}
	return fingerprint
}

// reconcileRanges copies source's missing records to receiver. In each round the receiver splits every
// differing range and sends the parts' fingerprints, or its keys once it has few, and the source answers.
func reconcileRanges(source, receiver *testDevice) (cost syncCost) {
	end := model.Position{Sequence: math.MaxUint64}
	cost = syncCost{roundTripCount: 1, requestBytes: rangeMessageSize + len(end.Key), replyBytes: rangeMessageSize}
	var differing []sequenceRange
	if source.ledger.ComputePrefixFingerprint(0, end) != receiver.ledger.ComputePrefixFingerprint(0, end) {
		differing = []sequenceRange{{0, math.MaxUint64}}
	}
	for len(differing) > 0 {
		var next []sequenceRange
		recordBytes := 0
		for _, bounds := range differing {
			own := listRange(receiver.ledger, bounds)
			if len(own) <= rangeFanOut {
				cost.requestBytes += 2*rangeBoundSize + len(own)*len(end.Key)
				recordBytes += copyRange(source, receiver, bounds, own)
				continue
			}
			parts := slices.Collect(slices.Chunk(own, (len(own)+rangeFanOut-1)/rangeFanOut))
			for index, part := range parts {
				child := bounds
				if index > 0 {
					child.from = part[0].Sequence
				}
				if index+1 < len(parts) {
					child.to = parts[index+1][0].Sequence
				}
				cost.requestBytes += rangeBoundSize + len(end.Key)
				if fingerprintRange(listRange(source.ledger, child)) != fingerprintRange(part) {
					next = append(next, child)
				}
			}
			cost.replyBytes += rangeFanOut / 8
		}
		messageCount := 1 + recordBytes/source.env.Tuning.RepairPageSize
		cost.roundTripCount, cost.missedBytes = cost.roundTripCount+messageCount, cost.missedBytes+recordBytes
		cost.requestBytes, cost.replyBytes = cost.requestBytes+messageCount*rangeMessageSize, cost.replyBytes+messageCount*rangeMessageSize+recordBytes
		differing = next
	}
	cost.scannedCount = source.storage.ScannedCount + receiver.storage.ScannedCount
	return cost
}

func copyRange(source, receiver *testDevice, bounds sequenceRange, known []model.Position) (size int) {
	source.ledger.ScanCommitted(0, model.Position{Sequence: bounds.from}, func(entry ledger.Entry) bool {
		if entry.Position.Sequence < bounds.to && !slices.Contains(known, entry.Position) {
			receiver.storeRecord(entry.DecodeRecord())
			size += entry.GetSize()
		}
		return entry.Position.Sequence < bounds.to
	})
	return size
}

func BenchmarkRangeSync(b *testing.B) {
	runSyncCases(b, func(t failer, ids []string, isMissing func(int) bool) syncCost {
		_, source, receiver := makeReplicas(t, ids, isMissing)
		cost := reconcileRanges(source, receiver)
		if index := slices.IndexFunc(ids, func(id string) bool { return !receiver.hasCommitted(id) }); index >= 0 {
			t.Fatalf("the receiver lacks record %d", index)
		}
		return cost
	})
}
