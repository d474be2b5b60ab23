package sheet

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/sheet/legacy"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/crew/template"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	pendingReason    = "it is saved, and its outcome is not available yet"
	lostOutputReason = "its output cannot be read now; if that lasts, send the file again, or withdraw it"
)

// Records sorts jobs into the input of the resolver and that of a conversion. Its Add methods are safe for concurrent use.
type Records struct {
	parsed *resolver.Records
	// acceptsSettlement, if set, selects the events that end a sum's wait for a device.
	acceptsSettlement func(id string) bool

	mutex sync.Mutex
	// sources holds the jobs of earlier releases by the day in their IDs.
	sources map[string][]*legacy.Job
	// values holds the stored conversions and the headers of summaries by their IDs.
	values      map[string][]byte
	jobIDs      map[string]bool
	usesAnswers bool
	answers     template.Answers
}

// NewRecords returns an empty set. With acceptsAnyOutput, a job counts although its output is missing or not that of tally.
func NewRecords(acceptsAnyOutput bool) *Records {
	parsed := resolver.NewRecords()
	parsed.AcceptsAnyOutput = acceptsAnyOutput
	return &Records{parsed: parsed, sources: map[string][]*legacy.Job{}, values: map[string][]byte{}, jobIDs: map[string]bool{}}
}

// AddJob takes a job of the mesh or of a data directory.
func (r *Records) AddJob(job *event.Job) {
	parameters := job.Spec.Parameters.Decode()
	added := &legacy.Job{Program: job.Spec.Program.Digest.String(), Job: resolver.Job{
		ID: job.ID, ContentKey: hex.EncodeToString(job.Spec.Input.Digest[:]), Arguments: parameters.Arguments,
		OriginTime: time.Unix(int64(job.Origin.UnixSeconds), 0),
	}}
	switch outcome := job.Outcome; {
	case outcome == nil:
		added.PendingReason = pendingReason
	case job.LacksOutput:
		added.PendingReason = lostOutputReason
	default:
		added.Output, added.OutputDigest = outcome.Output, hex.EncodeToString(outcome.OutputRef.Digest[:])
		added.Stderr, added.Failure = string(outcome.Stderr), DescribeFailure(outcome)
	}
	r.addJob(added, parameters.Environment, fmt.Sprint(parameters.SharedInputs))
}

// AddListedJob takes a job of the API's listing with records and outputs.
func (r *Records) AddListedJob(listed *client.ListedJob) {
	added := &legacy.Job{Program: listed.Spec.Program, Job: resolver.Job{ID: listed.ID, ContentKey: listed.Spec.InputSHA256, Arguments: listed.Spec.Arguments}}
	if listed.Origin != nil {
		added.OriginTime = listed.Origin.Time
	}
	if result := listed.Result; result == nil {
		added.PendingReason = pendingReason
	} else {
		added.Output, added.OutputDigest, added.Stderr, added.Failure = result.Output, result.OutputSHA256, result.Stderr, result.Failure
	}
	r.addJob(added, listed.Spec.Environment, fmt.Sprint(listed.Spec.SharedInputs))
}

func (r *Records) addJob(job *legacy.Job, environment map[string]string, sharedInputs string) {
	isTally, isEvent := slices.Contains(tallyPrograms, job.Program), job.Program == eventProgram
	if strings.HasPrefix(job.ID, model.SharedFilePrefix) || isEvent && !IsResolverInput(job.ID, job.Program) {
		return
	}
	sent := &resolver.Event{}
	if isTally && json.Unmarshal([]byte(environment[eventVariable]), sent) == nil && sent.Action == resolver.ActionSend {
		job.Sent = sent
	}
	isSource := job.Sent == nil && legacy.IsSource(job.ID, job.Program) && (!isEvent || len(job.Arguments) == 0 && !isOwnEventID(job.ID))
	r.mutex.Lock()
	if isSource {
		r.sources[GetDay(job.ID)] = append(r.sources[GetDay(job.ID)], job)
	}
	r.jobIDs[job.ID], r.usesAnswers = true, r.usesAnswers || isTally && template.HasAnswers(job.Arguments)
	r.mutex.Unlock()
	switch {
	case isEvent && isSource:
		if job.PendingReason != "" {
			r.parsed.AddPendingEvent(job.ID)
		}
	case isEvent:
		r.addEvent(job)
	default:
		// The input alone decides which jobs are copies only for the releases of tally, and not if a submitter has given its own answers.
		if !isTally || job.Sent == nil && len(job.Arguments) > 0 {
			job.ContentKey = resolver.HashKey(job.ContentKey, job.OutputDigest, fmt.Sprintf("%q %q %s", job.Arguments, environment, sharedInputs))
		}
		r.parsed.AddJob(&job.Job)
	}
}

func isOwnEventID(id string) bool { return strings.HasPrefix(id, eventPrefix) || isPartID(id) }

func (r *Records) addEvent(job *legacy.Job) {
	value, isKnown := job.Output, job.PendingReason == ""
	if len(job.Arguments) == 1 {
		value, isKnown = []byte(job.Arguments[0]), true
	}
	var parsed resolver.Event
	switch {
	case strings.HasPrefix(job.ID, template.Prefix):
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.answers.AddEvent(job.ID, value)
	case !strings.HasPrefix(job.ID, decisionPrefix) && !strings.HasPrefix(job.ID, senderPrefix) && !strings.HasPrefix(job.ID, finishPrefix):
		if isKnown { // one that is missing is computed again
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.values[job.ID] = value
		}
	case !isKnown || json.Unmarshal(value, &parsed) != nil:
		r.parsed.AddPendingEvent(job.ID)
	case parsed.Action != resolver.ActionFinish && parsed.Action != resolver.ActionRetire || r.acceptsSettlement == nil || r.acceptsSettlement(job.ID):
		r.parsed.AddEvent(job.ID, parsed)
	}
}

// Resolve converts the records of earlier releases in memory, unless a stored conversion covers them. Nothing may be added afterwards.
func (r *Records) Resolve(prefix string) *resolver.Resolution {
	current := r.findConversion(nil)
	if current == nil {
		current = r.convert()
	}
	r.applyConversion(current, func(string) bool { return true })
	r.parsed.CheckArguments = r.answers.Check
	return r.parsed.Resolve(prefix)
}
