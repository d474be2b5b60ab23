package register

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// takeLease proposes the job, and answers for one further member with each record.
func (s *script) takeLease(records ...*model.Record) *Proposal {
	p := s.register.Propose(s.key, &s.job, model.Ballot{}, s)
	s.RunFor(0)
	for index, record := range records {
		s.Receive(index+1, &wire.Promise{Key: s.key, Tag: p.ballot.GetTag(), Record: record})
	}
	return p
}

// writeDone commits an outcome, which this device and the members up to lastIndex accept.
func (s *script) writeDone(lastIndex int) {
	p := s.takeLease(nil, nil)
	p.Commit(s.job.Spec, model.Outcome{}, false)
	s.FinishSyncs()
	for index := 1; index <= lastIndex; index++ {
		s.Receive(index, &wire.Accepted{Key: s.key, Tag: p.ballot.GetTag(), IsDone: true, IsVoter: true, IsUnsealed: true})
	}
	s.RunFor(2 * time.Second)
}

func TestJ1LeaseNeedsAMajority(t *testing.T) {
	s := newScript(t, 5)
	p := s.takeLease(nil)
	s.Receive(1, &wire.Promise{Key: s.key, Tag: p.ballot.GetTag()})
	s.Receive(2, &wire.Promise{Key: s.key, Tag: p.ballot.GetTag() + 1})
	if s.leasedJob != nil {
		t.Fatal("two promises of five are a lease")
	}
	s.Receive(2, &wire.Promise{Key: s.key, Tag: p.ballot.GetTag()})
	if s.leasedJob != &s.job {
		t.Errorf("the lease is for %+v; expected the submitted job", s.leasedJob)
	}
}

func TestJ2ProposerContinuesFromTheHighestVersion(t *testing.T) {
	s := newScript(t, 5)
	done := &model.Record{Job: makeJob(s.job.ID, "done"), Ballot: s.makeBallot(3, 1), Outcome: &model.Outcome{ExecutionID: [16]byte{1}}}
	saved := &model.Record{Job: makeJob(s.job.ID, "saved"), Ballot: s.makeBallot(4, 2)}
	p := s.takeLease(saved, done)
	if s.leasedJob == nil || s.leasedJob.Spec != saved.Spec {
		t.Fatalf("the lease is for %+v; expected the spec of the later Saved", s.leasedJob)
	}
	if p.Commit(s.job.Spec, model.Outcome{}, false) {
		t.Error("the outcome of another spec is written (J6)")
	}

	s = newScript(t, 5)
	s.takeLease(nil, done)
	if record := machinetest.TakeLast[*wire.Accept](t, s.Device).Record; s.leasedJob != nil || record.Outcome.ExecutionID != done.Outcome.ExecutionID {
		t.Errorf("the proposer runs %+v and writes %+v; expected no run, and the same outcome", s.leasedJob, record.Outcome)
	}
}

func TestJ4WriteNeedsTheWholeGroupOrMarks(t *testing.T) {
	for lastIndex, expectedMarkCount := range map[int]int{2: 2, 3: 1, 4: 0} {
		s := newScript(t, 5)
		s.writeDone(lastIndex)
		if (s.committed != nil) != (expectedMarkCount == 0) {
			t.Fatalf("%d acceptances without a barrier commit: %t", lastIndex+1, s.committed != nil)
		}
		if expectedMarkCount == 0 {
			continue
		}
		marks := s.finishBarrier()
		if marks.Get(0).Count() != expectedMarkCount || s.committed == nil {
			t.Errorf("%d acceptances and the marks %v commit: %t; expected %d marks and a commit", lastIndex+1, marks, s.committed != nil, expectedMarkCount)
		}
	}
}

func TestJ4MinorityOfTheGroupRequestsNoBarrier(t *testing.T) {
	s := newScript(t, 5)
	s.writeDone(1)
	if s.committed != nil || s.barrierRequest != nil {
		t.Errorf("two acceptances of five give the record %v and the request %v; expected neither", s.committed, s.barrierRequest)
	}
}

func TestJ4SeveralMarksWaitForEvidenceOfAMajority(t *testing.T) {
	s := newScript(t, 9)
	s.writeDone(2)
	first := s.finishBarrier()
	if len(first) > 0 || s.committed != nil {
		t.Fatalf("the first barrier carries %v, and commits: %t; expected no marks and no commit", first, s.committed != nil)
	}
	second := s.finishBarrier()
	if second.Get(0).Count() != 2 || s.committed == nil {
		t.Errorf("the second barrier carries %v, and commits: %t; expected two marks and a commit", second, s.committed != nil)
	}
}

func TestJ7ReadNeedsVotersAndThenABarrier(t *testing.T) {
	const noAnswer = model.JobState(255)
	for name, test := range map[string]struct {
		reply    wire.ReadReply
		expected model.JobState
	}{
		"no record":         {wire.ReadReply{IsVoter: true}, model.StateNotFound},
		"no voter":          {wire.ReadReply{}, noAnswer},
		"saved flag":        {wire.ReadReply{IsVoter: true, Spec: &model.Spec{}, Receipt: &model.Receipt{}}, model.StateSaved},
		"unconfirmed Saved": {wire.ReadReply{IsVoter: true, Spec: &model.Spec{}}, noAnswer},
		"unconfirmed Done":  {wire.ReadReply{IsVoter: true, Spec: &model.Spec{}, Receipt: &model.Receipt{}, IsDone: true}, noAnswer},
	} {
		s, state := newScript(t, 5), noAnswer
		read := s.register.StartRead(s.key, func(answer model.Answer) { state = answer.State })
		s.Receive(1, &wire.ReadReply{Key: s.key, ID: read.id, IsVoter: true})
		test.reply.Key, test.reply.ID = s.key, read.id
		s.Receive(2, &test.reply)
		if state != noAnswer {
			t.Errorf("%s: the read has state %d before its barrier", name, state)
		}
		if s.barrierRequest != nil {
			s.finishBarrier()
		}
		if state != test.expected {
			t.Errorf("%s: the read has state %d; expected %d", name, state, test.expected)
		}
	}
}
