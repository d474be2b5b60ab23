package sheet

import (
	"context"
	"encoding/json"
	"slices"
	"strconv"
	"sync"
	"time"

	"cepheid.example/ceres/client"
)

// The IDs of records and the names of logs; see docs/sheets.md.
const (
	indexPrefix        = "ceres/"
	dayLog             = indexPrefix + "day/"
	siteDecisionLog    = indexPrefix + "site-decision/"
	contentIndexPrefix = indexPrefix + "content/"
	siteIndexPrefix    = indexPrefix + "site/"
	firstSheetPrefix   = indexPrefix + "first/"
	sheetLogSuffix     = "/ceres/"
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
	Time       time.Time       `json:"time,omitzero"`
	IsDelivery bool            `json:"delivery,omitempty"`
	// IsDated means that the sheet was sent after a sender had gone back from its day, and so not by the clock that was ahead.
	IsDated bool `json:"dated,omitempty"`

	index int // in its log
	// legacyGroup is shared by the sheets that an earlier release has compared with each other.
	legacyGroup string
}

// listEffective omits the entries that are undone, and the empty ones of foreign jobs.
func listEffective(entries []record) []record {
	undoneTokens := map[string]bool{}
	for _, entry := range entries {
		if entry.Action == actionUndo {
			undoneTokens[entry.Token] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(entries), func(entry record) bool { return entry.Action == "" || undoneTokens[entry.Token] })
}

// submitRecord returns the job that holds id, and whether it has value.
func (s *Service) submitRecord(ctx context.Context, id string, value record, wait time.Duration) (*job, bool, error) {
	input, err := json.Marshal(value)
	if err != nil {
		return nil, false, err
	}
	return s.submitJob(ctx, id, s.record, input, wait)
}

// writeRecord returns the value of record id, which is value unless another was written first.
func (s *Service) writeRecord(ctx context.Context, id string, value record) (record, error) {
	saved, isOwn, err := s.submitRecord(ctx, id, value, 0)
	if err != nil || isOwn {
		return value, err
	}
	return s.decodeRecord(ctx, saved)
}

// decodeRecord returns an empty record for a foreign job, which an earlier release accepted under a reserved ID.
func (s *Service) decodeRecord(ctx context.Context, saved *job) (value record, err error) {
	if saved.Spec.Program.Digest != recordDigest {
		return value, nil
	}
	committed, err := s.requireOutcome(ctx, saved)
	if err != nil {
		return value, err
	}
	output, err := s.readOutput(ctx, committed)
	_ = json.Unmarshal(output, &value) // fails only for a foreign job
	return value, err
}

// readLog returns the entries of a log from startIndex on. It doubles its concurrent reads in each round.
func (s *Service) readLog(ctx context.Context, log string, startIndex int) ([]record, error) {
	var entries []record
	for {
		round := make([]*record, max(2, len(entries)))
		errs := make([]error, len(round))
		_ = runConcurrently(errs, func(offset int, _ error) error {
			index := startIndex + len(entries) + offset
			saved, err := s.readJob(ctx, log+strconv.Itoa(index), 0)
			if saved != nil {
				round[offset] = &record{}
				*round[offset], err = s.decodeRecord(ctx, saved)
				round[offset].index = index
			}
			errs[offset] = err // matters only before the end of the log
			return nil
		})
		for offset, entry := range round {
			if entry == nil || errs[offset] != nil {
				return entries, errs[offset]
			}
			entries = append(entries, *entry)
		}
	}
}

// appendEntry writes entry at the first free index from entry.index on, and returns it with that index.
func (s *Service) appendEntry(ctx context.Context, log string, entry record, wait time.Duration) (record, error) {
	for ; ; entry.index++ {
		_, isOwn, err := s.submitRecord(ctx, log+strconv.Itoa(entry.index), entry, wait)
		if err != nil || isOwn {
			return entry, err
		}
	}
}

// findLogEnd returns the length of a log, by exponential search.
func (s *Service) findLogEnd(ctx context.Context, log string) (length int, err error) {
	for step, isGrowing := 1, true; step > 0 && err == nil; {
		var saved *job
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
	entries  []record
	readTime time.Time
}

func (l *cachedLog) getEntries() (entries []record, isFresh bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clip(l.entries), time.Since(l.readTime) < l.lifetime
}

func (l *cachedLog) setEntries(entries []record) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries, l.readTime = entries, time.Now()
}

// refreshLog returns the known entries even if it fails. It rereads the last one, which a recovery or a fork may have removed.
func (s *Service) refreshLog(ctx context.Context, log *cachedLog) ([]record, error) {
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
