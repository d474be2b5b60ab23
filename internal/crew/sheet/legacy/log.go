package legacy

import (
	"encoding/json"
	"slices"
	"time"

	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/protocol/model"
)

// The IDs of records and the names of logs; see doc.go.
const (
	indexPrefix = "ceres/"
	// DayLog has the days that the mesh has begun.
	DayLog = indexPrefix + "day/"
	// SiteDecisionLog has the decisions about sites.
	SiteDecisionLog  = indexPrefix + "site-decision/"
	sheetLogSuffix   = "/ceres/"
	assignmentPrefix = resolver.ProgramName + "/assignment/"
	// undatedPrefix starts the IDs of the queued sheets whose day was in doubt.
	undatedPrefix = resolver.ProgramName + "/undated/"
	// anySheet stands for the sheets that a request could not see: a lost one, or those in a sum of some prefix.
	anySheet = "*"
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
)

// record is the value of a record. Its fields are stored in the mesh, so their JSON names never change.
type record struct {
	ID     string `json:"id,omitempty"`
	Action string `json:"action,omitempty"`
	// Token identifies a decision, which may have entries in several logs.
	Token      string    `json:"nonce,omitempty"`
	Others     []string  `json:"others,omitempty"`
	Sites      []string  `json:"sites,omitempty"`
	Question   string    `json:"question,omitempty"`
	Reason     string    `json:"reason,omitempty"`
	Day        string    `json:"day,omitempty"`
	Name       string    `json:"name,omitempty"`
	Device     string    `json:"device,omitempty"`
	DeviceName string    `json:"device_name,omitempty"`
	Time       time.Time `json:"time,omitzero"`
	IsDelivery bool      `json:"delivery,omitempty"`
	// IsDated means that the sheet was sent after a sender had gone back from its day, and so not by the clock that was ahead.
	IsDated bool `json:"dated,omitempty"`
	// FirstID is the sheet of another day that had the content first.
	FirstID string `json:"first,omitempty"`
	// Fingerprint is set for a sheet that is sent without a day, and so enters the content index when it is assigned one.
	Fingerprint string `json:"fingerprint,omitempty"`
	// VariantDigests, for actionSend, are those of the file with other line endings.
	VariantDigests []string `json:"variants,omitempty"`
	// CountsAgain, for actionSend, answers the question that a sum would store about an earlier job.
	CountsAgain bool `json:"again,omitempty"`
	// HasOnlySameTotals, for actionRepeat, means that it is unknown whether Others has the same file.
	HasOnlySameTotals bool `json:"same_totals,omitempty"`
	// RecoveryEpoch, for actionSend and an acceptance, is the writer's model.Policy.AbandonedBefore.
	RecoveryEpoch model.Epoch `json:"recovery,omitempty"`
	// Generation orders the entries of a sheet's log and of SiteDecisionLog; see order.go. It is 0 for actionSend and under earlier releases.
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
