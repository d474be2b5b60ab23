package ledger

import (
	"crypto/subtle"
	"log/slog"
	"testing"

	"pgregory.net/rapid"

	"cepheid.example/ceres/internal/node/store"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestSummarySurvivesARestartAfterAnyRecord(t *testing.T) {
	storage, err := store.Open(t.TempDir(), store.Options{Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer storage.Close()
	const shard = 0
	rapid.Check(t, func(t *rapid.T) {
		current := New(storage)
		current.DeleteCommitted(shard)
		var expectedSequence uint64
		var expectedFingerprint model.JobKey
		for index := range rapid.IntRange(1, 3*maxUnsummarizedRecords).Draw(t, "record_count") {
			key := model.JobKey{2: byte(index), 3: byte(index * index), 4: 1}
			sequence := expectedSequence
			if rapid.IntRange(0, 20).Draw(t, "ordering") == 20 {
				sequence = rapid.Uint64Range(0, expectedSequence+5).Draw(t, "sequence")
			}
			current.PutCommitted(key, &model.Record{Job: model.Job{ID: "job"}, Outcome: &model.Outcome{Sequence: sequence}})
			expectedSequence = max(expectedSequence, sequence+1)
			subtle.XORBytes(expectedFingerprint[:], expectedFingerprint[:], key[:])

			restarted := New(storage)
			sequence, fingerprint := restarted.GetNextSequence(shard), restarted.ComputePrefixFingerprint(shard, model.Position{Sequence: expectedSequence})
			if sequence != expectedSequence || fingerprint != expectedFingerprint {
				t.Fatalf("summary is %d, %x; expected %d, %x", sequence, fingerprint, expectedSequence, expectedFingerprint)
			}
			if rapid.IntRange(0, 10).Draw(t, "restart") == 10 {
				current = New(storage)
			}
		}
	})
}
