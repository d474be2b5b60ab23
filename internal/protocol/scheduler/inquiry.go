package scheduler

import (
	"cmp"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/register"
)

const (
	// rereadDelay is the pause before a submission that read "not found" reads again.
	rereadDelay = 100 * time.Millisecond
	// pollInterval is how often a waiting reader asks again, in case the notice of the commit is lost.
	pollInterval = time.Second
)

// client is one waiting request.
//
// "Saved" is an answer only with evidence gathered after the client arrived: older
// evidence may predate a commit or a partition. The client that started the task gets
// it from the task's own write. Every other one needs a read, unless the commit comes first.
type client struct {
	spec *model.Spec // nil for a read
	done func(model.Answer)

	isOwner   bool
	needsRead bool
	isInRead  bool // the read in progress began after this client arrived
	isDue     bool // its wait is over
	evidence  *model.Answer
	// timeoutCause, if set, replaces the most likely cause when the request times out.
	timeoutCause model.Cause
	timer        machine.Timer
}

// inquiry holds the clients of one job ID, which share their reads.
type inquiry struct {
	scheduler *Scheduler
	env       *machine.Env
	key       model.JobKey
	clients   []*client
	read      *register.Read
	readTimer machine.Timer
}

func (s *Scheduler) addClient(key model.JobKey, c *client, wait, timeout time.Duration) {
	q := s.inquiries[key]
	if q == nil {
		q = &inquiry{scheduler: s, env: s.env, key: key}
		s.inquiries[key] = q
	}
	q.clients = append(q.clients, c)
	s.clientCount++
	s.env.StartTimer(&c.timer, wait, func() { q.endWait(c, max(0, timeout-wait)) })
	if t := s.tasks[key]; c.spec == nil || !c.isOwner && (t == nil || t.job.Spec != *c.spec) {
		c.needsRead = true
		q.startRead()
	}
}

func (q *inquiry) endWait(c *client, remaining time.Duration) {
	c.isDue = true
	if c.evidence != nil {
		q.answer(c, *c.evidence)
		return
	}
	if !c.isOwner && !c.needsRead {
		// The wait was spent on the commit, so the read gets time of its own.
		remaining = max(remaining, q.env.Tuning.RequestTimeout/4)
		c.needsRead = true
		q.startRead()
	}
	q.env.StartTimer(&c.timer, remaining, func() {
		cause := cmp.Or(c.timeoutCause, q.scheduler.getUnavailableCause())
		if t := q.scheduler.tasks[q.key]; cause == model.CauseTimeout && t != nil {
			q.answer(c, t.explainTimeout())
			return
		}
		q.answer(c, model.Answer{Cause: cause})
	})
}

func (q *inquiry) answer(c *client, answer model.Answer) {
	c.timer.Stop()
	if !c.isOwner {
		answer.Phases = nil
	}
	c.isOwner = false
	q.scheduler.clientCount--
	q.clients = slices.DeleteFunc(q.clients, func(other *client) bool { return other == c })
	if len(q.clients) == 0 {
		q.read.Cancel()
		q.readTimer.Stop()
		delete(q.scheduler.inquiries, q.key)
	}
	c.done(answer)
}

func (q *inquiry) answerAll(answer model.Answer) {
	for len(q.clients) > 0 {
		q.answer(q.clients[len(q.clients)-1], answer)
	}
}

// refuseSubmitters answers the submissions that have no evidence of a saved job.
func (q *inquiry) refuseSubmitters(answer model.Answer) {
	for _, c := range slices.Clone(q.clients) {
		if c.spec != nil && c.evidence == nil {
			q.answer(c, answer)
		}
	}
}

// addEvidence records that the job is saved, and answers c if that is all it waits for.
func (q *inquiry) addEvidence(c *client, answer model.Answer) {
	c.evidence = &answer
	if c.isDue || c.spec != nil && *c.spec != answer.Spec {
		q.answer(c, answer)
	}
}

// demoteOwner makes c rely on reads, because the job turned out to be driven by someone else.
func (q *inquiry) demoteOwner(c *client) {
	c.isOwner = false
	if c.evidence == nil {
		c.needsRead = true
		q.startRead()
	}
}

func (q *inquiry) hasClient(c *client) bool { return q != nil && slices.Contains(q.clients, c) }

func (q *inquiry) hasSubmitter() bool {
	return q != nil && slices.ContainsFunc(q.clients, func(c *client) bool { return c.spec != nil })
}

func (q *inquiry) startRead() {
	if q.read != nil {
		return
	}
	q.readTimer.Stop()
	for _, c := range q.clients {
		c.isInRead = true
	}
	q.read = q.scheduler.register.StartRead(q.key, q.handleReadResult)
}

func (q *inquiry) handleReadResult(answer model.Answer) {
	q.read = nil
	for _, c := range slices.Clone(q.clients) {
		switch {
		case !c.isInRead:
		case answer.State == model.StateSaved:
			q.addEvidence(c, answer)
		case answer.Cause == model.CausePayloadLost && c.spec != nil:
			c.timeoutCause = answer.Cause // The submission may bring the blobs back.
		case c.evidence == nil && (answer.State == model.StateUnavailable || c.spec == nil):
			q.answer(c, answer)
		}
	}
	if len(q.clients) == 0 {
		return
	}
	delay := pollInterval
	for _, c := range q.clients {
		if c.needsRead && !c.isInRead {
			delay = 0
		} else if c.needsRead && c.evidence == nil {
			delay = min(delay, rereadDelay)
		}
		c.isInRead = false
	}
	q.env.StartTimer(&q.readTimer, delay, q.startRead)
}
