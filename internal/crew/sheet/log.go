package sheet

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strconv"
	"sync"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

// The IDs of records and the names of logs; see doc.go.
const (
	indexPrefix         = "ceres/"
	dayLog              = indexPrefix + "day/"
	siteDecisionLog     = indexPrefix + "site-decision/"
	contentIndexPrefix  = indexPrefix + "content/"
	stockIndexPrefix    = indexPrefix + "stock/"
	deliveryIndexPrefix = indexPrefix + "delivery/"
	sheetLogSuffix      = "/ceres/"
	// assignmentPrefix starts the records that tell every sum that Day has sheets under the prefix of ID.
	assignmentPrefix = ProgramName + "/assignment/"
	// undatedPrefix starts the IDs of the queued sheets whose day is in doubt.
	undatedPrefix = ProgramName + "/undated/"
)

// The actions in a sheet's log that a person decides, and can undo.
const (
	actionReplace  = "replace"  // it is meant to replace Others
	actionReplaced = "replaced" // by Others; written after their actionReplace, with the same Token
	actionConfirm  = "confirm"  // it adds to Others, or counts despite Question
	actionWithdraw = "withdraw"
	actionAssign   = "assign" // to Day
	actionDelivery = "delivery"
)

// The other actions.
const (
	actionSend      = "send"
	actionReorder   = "reorder"   // it arrived after a sheet whose sender's clock showed Time
	actionName      = "name"      // Others are meant to replace it; lets a request find them
	actionRepeat    = "repeat"    // Others had its content first, as a delivery if IsDelivery is set
	actionAsk       = "ask"       // it is undecided for Reason
	actionDuplicate = "duplicate" // of Others
	actionMove      = "move"      // the job is an alias of Others
	actionUndo      = "undo"      // cancels the entries with Token
	actionImport    = "import"    // is never stored: an earlier release has counted the job
	actionOpen      = "open"      // in the day log: the day's sheets are in the site index
)

// record is the value of a record. Its fields are stored in the mesh, so their JSON names never change.
type record struct {
	ID     string `json:"id,omitempty"`
	Action string `json:"action,omitempty"`
	// Token identifies a decision, which may have entries in several logs.
	Token      string          `json:"nonce,omitempty"`
	Others     []string        `json:"others,omitempty"`
	Sites      []string        `json:"sites,omitempty"`
	Question   client.Question `json:"question,omitempty"`
	Reason     string          `json:"reason,omitempty"`
	Day        string          `json:"day,omitempty"`
	Name       string          `json:"name,omitempty"`
	Device     string          `json:"device,omitempty"`
	DeviceName string          `json:"device_name,omitempty"`
	Time       time.Time       `json:"time,omitzero"`
	IsDelivery bool            `json:"delivery,omitempty"`
	// IsDated means that the sheet was sent after a sender had gone back from its day, and so not by the clock that was ahead.
	IsDated    bool `json:"dated,omitempty"`
	IsSeparate bool `json:"separate,omitempty"`
	// FirstID is the sheet of another day that had the content first.
	FirstID string `json:"first,omitempty"`
	// Fingerprint is set for a sheet that is sent without a day, and so enters the content index when it is assigned one.
	Fingerprint string `json:"fingerprint,omitempty"`
	// VariantDigests, for actionSend, are from computeVariantDigests.
	VariantDigests []string `json:"variants,omitempty"`
	// RerunOfID, for actionSend, is the sheet whose file runs again, and whose ID an outbox prints for it.
	RerunOfID string `json:"rerun_of,omitempty"`
	// CountsAgain, for actionSend, answers the question that a sum would store about an earlier job.
	CountsAgain bool `json:"again,omitempty"`
	// HasOnlySameTotals, for actionRepeat, means that it is unknown whether Others has the same file.
	HasOnlySameTotals bool `json:"same_totals,omitempty"`
	// IsImplicit marks a replacement that came with the file, and a confirmation that named no question or sheet.
	IsImplicit bool `json:"implicit,omitempty"`
	// RecoveryEpoch, for actionSend and an acceptance, is the writer's model.Policy.AbandonedBefore.
	RecoveryEpoch model.Epoch `json:"recovery,omitempty"`
	// Epoch, for actionOpen, is that of the writer's view; see makeOpening. It is 0 under earlier releases.
	Epoch model.Epoch `json:"epoch,omitempty"`
	// Generation orders the entries of a sheet's log and of siteDecisionLog; see order.go. It is 0 for actionSend and under earlier releases.
	Generation model.Epoch `json:"generation,omitempty"`
	// SeenTokens identifies the entries of its Generation that the writer has read, and that the entry contradicts.
	SeenTokens []string `json:"seen,omitempty"`

	index int // in its log
	// legacyGroup is shared by the sheets that an earlier release has compared with each other.
	legacyGroup string
}

// isDecision reports whether a person's request has stored the entry. That includes a cancellation,
// and the question of a queued copy, so that a command with an earlier DecisionCount cannot answer it.
func (e *record) isDecision() bool {
	return e.ID != "" && slices.Contains([]string{actionReplace, actionReplaced, actionConfirm, actionWithdraw, actionAssign, actionDelivery, actionUndo, actionAsk}, e.Action)
}

// listEffective omits the entries that are undone, and the empty ones of foreign jobs.
func listEffective(entries []*record) []*record {
	undoneTokens := map[string]bool{}
	for _, entry := range entries {
		if entry.Action == actionUndo {
			undoneTokens[entry.Token] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(entries), func(entry *record) bool { return entry.Action == "" || undoneTokens[entry.Token] })
}

// parseRecord returns an empty record for the output of a foreign job, which an earlier release accepted under a reserved ID.
func parseRecord(id string, output []byte) *record {
	value := &record{}
	_ = json.Unmarshal(output, value) // fails only for a foreign job
	_, value.index = cutLogIndex(id)
	return value
}

// writeRecord returns the value of record id, which is value unless another was written first.
func (s *Service) writeRecord(ctx context.Context, id string, value record) (*record, error) {
	saved, isOwn, err := s.submitRecord(ctx, id, value, 0)
	if err != nil || isOwn {
		return &value, err
	}
	return s.decodeRecord(ctx, id, saved)
}

// submitRecord returns the job that holds id, and whether it has value.
func (s *Service) submitRecord(ctx context.Context, id string, value record, wait time.Duration) (*model.Answer, bool, error) {
	input, err := json.Marshal(value)
	if err != nil {
		return nil, false, err
	}
	return s.submitJob(ctx, node.Submission{ID: id, Wait: wait}, s.record, input)
}

// readRecord returns nil if the record was never saved.
func (s *Service) readRecord(ctx context.Context, id string) (*record, error) {
	saved, err := s.readJob(ctx, id, 0)
	if saved == nil {
		return nil, err
	}
	return s.decodeRecord(ctx, id, saved)
}

func (s *Service) decodeRecord(ctx context.Context, id string, saved *model.Answer) (*record, error) {
	if saved.Spec.Program.Digest != recordDigest {
		return parseRecord(id, nil), nil
	}
	committed, err := s.requireOutcome(ctx, id, saved)
	if err != nil {
		return nil, err
	}
	output, err := s.readOutput(ctx, committed)
	return parseRecord(id, output), err
}

// maxLostEntries is how many consecutive entries of a log a recovery may lose without hiding the later ones from a request.
const maxLostEntries = 4

// readLog returns the entries of a log from startIndex on, with an empty one for each that is lost.
func (s *Service) readLog(ctx context.Context, log string, startIndex int) ([]*record, error) {
	return s.readEntries(ctx, log, startIndex, maxLostEntries)
}

// readEntries is readLog across gaps of up to maxGap entries. It doubles its concurrent reads in each round.
func (s *Service) readEntries(ctx context.Context, log string, startIndex, maxGap int) ([]*record, error) {
	var entries []*record
	// An entry is lost, and not just unwritten, if it is missing after a later one has been read.
	for knownLength := 0; ; {
		first := len(entries)
		round := make([]*record, max(2, first)+maxGap)
		errs := make([]error, len(round))
		_ = runConcurrently(round, func(offset int, _ *record) error {
			round[offset], errs[offset] = s.readRecord(ctx, log+strconv.Itoa(startIndex+first+offset))
			return nil // an error matters only before the end of the log
		})
		for offset := 0; offset < len(round) && (round[offset] != nil || errs[offset] != nil || first+offset < knownLength); offset++ {
			if errs[offset] != nil {
				return entries, errs[offset]
			}
			entries = append(entries, cmp.Or(round[offset], &record{index: startIndex + first + offset}))
		}
		for offset, entry := range round {
			if entry != nil {
				knownLength = max(knownLength, first+offset+1)
			}
		}
		if knownLength <= len(entries) && first+len(round) > len(entries)+maxGap {
			return entries, nil
		}
	}
}

// appendEntry writes entry at the first free index from entry.index on, and sets entry.index to that.
func (s *Service) appendEntry(ctx context.Context, log string, entry *record, wait time.Duration) error {
	for ; ; entry.index++ {
		_, isOwn, err := s.submitRecord(ctx, log+strconv.Itoa(entry.index), *entry, wait)
		if err != nil || isOwn {
			return err
		}
	}
}

// findLogEnd returns the length of a log that has at least length entries, by exponential search.
func (s *Service) findLogEnd(ctx context.Context, log string, length int) (_ int, err error) {
	for step, isGrowing := 1, true; step > 0 && err == nil; {
		var saved *model.Answer
		saved, err = s.readJob(ctx, log+strconv.Itoa(length+step-1), 0)
		if saved != nil {
			length += step
		}
		isGrowing = isGrowing && saved != nil
		if isGrowing {
			step *= 2
		} else {
			step /= 2
		}
	}
	return length, err
}

// cachedLog is a node's copy of a log that every sheet depends on.
type cachedLog struct {
	name     string
	lifetime time.Duration

	mutex    sync.Mutex
	entries  []*record
	readTime time.Time
}

func (l *cachedLog) getEntries() (entries []*record, isFresh bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clip(l.entries), time.Since(l.readTime) < l.lifetime
}

func (l *cachedLog) setEntries(entries []*record) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries, l.readTime = entries, time.Now()
}

// refreshLog returns the known entries even if it fails. It rereads the last one, which a recovery or a fork may have removed.
func (s *Service) refreshLog(ctx context.Context, log *cachedLog) ([]*record, error) {
	known, isFresh := log.getEntries()
	if isFresh {
		return known, nil
	}
	startIndex := max(0, len(known)-1)
	tail, err := s.readLog(ctx, log.name, startIndex)
	if err == nil && startIndex > 0 && (len(tail) == 0 || tail[0].Token != known[startIndex].Token) {
		startIndex = 0
		tail, err = s.readLog(ctx, log.name, 0)
	}
	entries := slices.Concat(known[:startIndex], tail)
	if err == nil {
		log.setEntries(entries)
	} else if len(entries) < len(known) {
		entries = known
	}
	return slices.Clip(entries), err
}
