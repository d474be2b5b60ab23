package ledger

import (
	"errors"
	"reflect"
	"slices"
	"strconv"
	"testing"

	"cepheid.example/ceres/internal/protocol/ledger/ledgertest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const testSharedEpoch = 10

func makeLostFork() *model.LostFork {
	return &model.LostFork{SharedEpoch: testSharedEpoch, Snapshot: &model.Snapshot{Epoch: 15, GroupSize: 3, Members: []*model.Member{{}}}}
}

func listDisputed(l *Ledger) map[string]*model.Record {
	records := map[string]*model.Record{}
	l.ScanDisputed(model.JobKey{}, func(_ model.JobKey, record *model.Record) bool {
		records[record.ID] = record
		return true
	})
	return records
}

func TestLeaveHistoryKeepsOnlySharedBallots(t *testing.T) {
	for _, test := range []struct {
		epoch                    model.Epoch
		isCommitted, keepsBallot bool
	}{
		{testSharedEpoch, false, true},
		{testSharedEpoch + 1, false, false},
		{testSharedEpoch + 1, true, true},
		{testSharedEpoch + 2, true, false},
	} {
		l, key, record := New(ledgertest.NewStorage()), model.HashJobID("job"), ledgertest.MakeCommitted("job", 3, 20)
		record.Ballot.Epoch, record.IsCommitted = test.epoch, test.isCommitted
		if test.isCommitted {
			l.PutCommitted(key, record)
		} else {
			l.PutPending(key, record)
		}
		err := l.LeaveHistory(makeLostFork(), func() error { return nil })
		actual := l.GetCommitted(key)
		l.LoadPending(func(_ model.JobKey, pending *model.Record) { actual = pending })
		if !test.keepsBallot && actual == nil {
			actual = listDisputed(l)["job"]
		}
		if !test.keepsBallot {
			record.Ballot = model.Ballot{}
		}
		if err != nil || !reflect.DeepEqual(actual, record) {
			t.Errorf("%+v: the record is %+v, with error %v; expected %+v", test, actual, err, record)
		}
	}
}

func TestLeaveHistoryResumesAfterACrash(t *testing.T) {
	const recordCount = 2 * maxUnflushedRecords
	storage := ledgertest.NewStorage()
	l := New(storage)
	for index := range recordCount {
		record := ledgertest.MakeCommitted(strconv.Itoa(index), 0, 20)
		record.Ballot.Epoch = 20
		l.PutCommitted(model.HashJobID(record.ID), record)
	}
	l.PutDecision(15, &model.Decision{Change: &model.ViewChange{}})
	l.PutVote(&wire.ViewVote{Promised: model.Ballot{Epoch: 15}})
	l.PutLostFork(makeLostFork())

	errCrash := errors.New("crash")
	err := l.LeaveHistory(l.GetLostFork(), func() error { return errCrash })
	l = New(storage)
	if count := len(listDisputed(l)); !errors.Is(err, errCrash) || l.GetLostFork() == nil || count == recordCount {
		t.Fatalf("the first call returned %v after %d records; expected a crash with the fork still stored", err, count)
	}
	err = l.LeaveHistory(l.GetLostFork(), func() error { return nil })
	if count := len(listDisputed(l)); err != nil || count != recordCount {
		t.Errorf("the second call returned %v and left %d disputed records; expected nil and %d", err, count, recordCount)
	}
	if l.GetLostFork() != nil || l.GetDecision(15) != nil || l.GetVote() != nil || l.GetConfirmedEpoch() != 0 || l.GetCheckpoint().Epoch != 15 {
		t.Error("the ledger has state of the lost history, or lacks the other's view")
	}
}

func TestFormerDeviceHasOnlyCoverageFromBeforeTheFork(t *testing.T) {
	l := New(ledgertest.NewStorage())
	for shard := range model.Shard(2) {
		l.PutShardState(shard, &wire.ShardState{Coverage: model.EpochSet{{From: 1, To: 4}}, InSyncSince: 4})
	}
	l.PutShardState(2, &wire.ShardState{Coverage: model.EpochSet{{From: 1, To: 20}}, DroppedBefore: testSharedEpoch + 3})
	requirePrefixes := func(name string, expected ...wire.CoveredPrefix) {
		t.Helper()
		l.PutFormerDevice(model.DeviceID{1}, 0, makeLostFork())
		if actual := l.GetFormerDevice().Prefixes; !slices.Equal(actual, expected) {
			t.Errorf("%s: the coverage is %v; expected %v", name, actual, expected)
		}
	}
	l.PutBranchCoverage(testSharedEpoch+1, nil)
	requirePrefixes("without an own branch", wire.CoveredPrefix{Shard: 0, End: testSharedEpoch}, wire.CoveredPrefix{Shard: 1, End: testSharedEpoch})
	decision := &model.Decision{Change: &model.ViewChange{}}
	l.PutDecision(testSharedEpoch, decision)
	requirePrefixes("after a decision by restarted disks", wire.CoveredPrefix{Shard: 0, End: testSharedEpoch}, wire.CoveredPrefix{Shard: 1, End: testSharedEpoch})
	decision.IsByRunningMajority = true
	l.PutDecision(testSharedEpoch, decision)
	requirePrefixes("after a decision by a running majority", wire.CoveredPrefix{Shard: 0, End: testSharedEpoch + 1}, wire.CoveredPrefix{Shard: 1, End: testSharedEpoch + 1})
	l.PutBranchCoverage(testSharedEpoch+2, []wire.CoveredPrefix{{Shard: 0, End: 7}, {Shard: 2, End: 7}})
	requirePrefixes("after an own branch", wire.CoveredPrefix{Shard: 0, End: 7})
	for offset := range model.Epoch(maxBranchCoverages) {
		l.PutBranchCoverage(testSharedEpoch+3+offset, []wire.CoveredPrefix{{Shard: 1, End: 12}})
	}
	requirePrefixes("after that branch is deleted")
}

func TestOutcomeOfALostHistoryRegainsItsRankFromBeforeTheFork(t *testing.T) {
	shared := model.Ballot{Epoch: testSharedEpoch, Round: 3, Incarnation: 7}
	next := model.Ballot{Epoch: testSharedEpoch + 1, Round: 3, Incarnation: 7}
	key, final := model.HashJobID("job"), ledgertest.MakeCommitted("job", 3, 20)
	final.Ballot.Epoch, final.Outcome.ExecutionID[1] = testSharedEpoch+2, 1
	otherJob, otherOutcome := final.Job, *final.Outcome
	otherJob.Spec.Program.Digest[0]++
	otherOutcome.ExecutionID[0]++
	for name, test := range map[string]struct {
		earlier  model.Record
		expected model.Ballot
	}{
		"saved":                   {model.Record{Job: final.Job, Ballot: shared}, shared.GetPredecessor()},
		"done":                    {model.Record{Job: final.Job, Ballot: shared, Outcome: final.Outcome}, shared},
		"disputed":                {model.Record{Job: final.Job, Ballot: next, Outcome: final.Outcome, IsCommitted: true}, next},
		"next epoch, confirmed":   {model.Record{Job: final.Job, Ballot: next, Receipt: &model.Receipt{Epoch: next.Epoch}}, next.GetPredecessor()},
		"next epoch, unconfirmed": {model.Record{Job: final.Job, Ballot: next}, model.Ballot{}},
		"other spec":              {model.Record{Job: otherJob, Ballot: shared}, model.Ballot{}},
		"other outcome":           {model.Record{Job: final.Job, Ballot: shared, Outcome: &otherOutcome}, model.Ballot{}},
	} {
		l := New(ledgertest.NewStorage())
		if test.earlier.IsCommitted {
			l.PutCommitted(key, &test.earlier)
			l.PutBranchCoverage(final.Ballot.Epoch, nil)
			l.DisputeCommitted(key, &test.earlier)
		} else {
			l.PutPending(key, &test.earlier)
			l.PutBranchCoverage(final.Ballot.Epoch, nil)
			l.DeletePending(key)
		}
		l.PutCommitted(key, final)
		err := l.LeaveHistory(makeLostFork(), func() error { return nil })
		if actual := listDisputed(l)["job"].Ballot; err != nil || actual != test.expected {
			t.Errorf("%s: the ballot is %v, with error %v; expected %v", name, actual, err, test.expected)
		}
	}
}
