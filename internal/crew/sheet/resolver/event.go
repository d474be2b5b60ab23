package resolver

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// Action is the kind of an [Event].
type Action string

// The actions about sheets.
const (
	// ActionSend is carried by the sheet's own job. With Sheet set, the file corrects that sheet.
	ActionSend     Action = "send"
	ActionReplace  Action = "replace"  // Sheet counts instead of Others
	ActionConfirm  Action = "confirm"  // Sheet adds to Others, or counts despite Question
	ActionWithdraw Action = "withdraw" // Sheet does not count
	ActionAssign   Action = "assign"   // Others, which are the versions and copies of Sheet, belong to Day
	ActionUndo     Action = "undo"     // cancels the events whose key is Token
	// ActionFollow says that Sheet arrived at Order, because its sender's clock was behind that of an earlier sender.
	ActionFollow Action = "follow"
	// ActionAsk leaves Sheet undecided for Reason until it is confirmed. Only a conversion has it.
	ActionAsk Action = "ask"
)

// The actions about sites. Each applies to Sites, on Day or from Day on.
const (
	ActionExpectSites  Action = "expect"
	ActionCloseSites   Action = "close"
	ActionExcuseSites  Action = "excuse"
	ActionConfirmSites Action = "confirm_sites"
)

// The actions about the devices that may hold sheets.
const (
	ActionRegister Action = "register" // sums wait for Device, until its registration Number is retired
	ActionRetire   Action = "retire"   // ends the registrations of Device up to Number
	ActionEnroll   Action = "enroll"   // Others were the members of a small mesh on Day, and count as registered
	ActionFinish   Action = "finish"   // Day has ended, and Device has sent all that it had queued
	ActionAccept   Action = "accept"   // Day is complete without Absences
)

// The values of Event.Question that name no client.Question, which shows them as empty.
const (
	questionStored  = "stored"  // of ActionAsk, or of the ID of a revision
	questionMissing = "missing" // an event names one that the mesh lacks
)

const (
	// AnySheet, in the Others of a confirmation, stands for all sheets without a day, whose sums depend on a prefix.
	AnySheet = "*"
	// ConvertedPrefix starts the IDs of the events that a conversion has made from records of earlier releases.
	ConvertedPrefix = "converted/"
)

// Event is one command. It is stored in the mesh, so the JSON names and the meanings of its fields never change.
type Event struct {
	// ID is that of its job, and is stored only within a conversion.
	ID     string   `json:"id,omitempty"`
	Action Action   `json:"action"`
	Sheet  string   `json:"sheet,omitempty"`
	Others []string `json:"others,omitempty"`
	// Seen holds the IDs of the events about the same sheets or sites that its sender knew. Omitting one can only cause a question.
	Seen []string `json:"seen,omitempty"`
	Day  string   `json:"day,omitempty"`
	// Token is the name under which a person undoes the event, if that is not its ID.
	Token string `json:"token,omitempty"`
	// Request is a hash of the command with the state that it names. A retry has the same one.
	Request  string `json:"request,omitempty"`
	Question string `json:"question,omitempty"`
	// Reason is the text of the question that it answers or raises. For ActionSend it is a doubt about Day.
	Reason string `json:"reason,omitempty"`
	// IsWhole lets a correction or replacement remove the totals that it lacks, at all sites.
	IsWhole bool `json:"whole,omitempty"`
	// IsImplicit marks a confirmation that named no question and no sheet, and IsInAdvance one that came with the file.
	IsImplicit  bool `json:"implicit,omitempty"`
	IsInAdvance bool `json:"in_advance,omitempty"`
	// Order, in microseconds since 1970, replaces Time as the position among the sheets of a site.
	Order int64 `json:"order,omitempty"`

	Name              string    `json:"name,omitempty"`        // of the file
	ModifiedMillis    int64     `json:"modified_ms,omitempty"` // of the file, or 0
	Fingerprint       string    `json:"fingerprint,omitempty"`
	Time              time.Time `json:"time,omitzero"` // by the sender's clock
	IsDelivery        bool      `json:"delivery,omitempty"`
	NeedsVerification bool      `json:"verify,omitempty"`
	IsSeparate        bool      `json:"separate,omitempty"`
	Device            string    `json:"device,omitempty"` // see FormatDevice
	DeviceName        string    `json:"device_name,omitempty"`
	// Key, in a registration, is the fingerprint of the device's key.
	Key string `json:"key,omitempty"`
	// RecoveryEpoch is the writer's model.Policy.AbandonedBefore.
	RecoveryEpoch uint64 `json:"recovery,omitempty"`
	// IsConverted marks a file of an earlier release. It repeats no other such file but CopyOf.
	IsConverted bool   `json:"converted,omitempty"`
	CopyOf      string `json:"copy_of,omitempty"`
	// IsDuplicate lists such a copy in sums, and keeps it one only while both are in one day.
	IsDuplicate bool `json:"duplicate,omitempty"`
	// Aliases are further names of such a file; see FindFileID.
	Aliases []string `json:"aliases,omitempty"`
	// DoubtDays are the days whose sums ask for the day of such a file until it is assigned one.
	DoubtDays []string `json:"doubt_days,omitempty"`
	// IsIntent marks a converted replacement that has not taken effect. The correction of a converted file is one too.
	IsIntent bool `json:"intent,omitempty"`
	// IsRevision makes a replacement effective even if it has no totals, as that of a job ID/revision-N is.
	IsRevision bool `json:"revision,omitempty"`

	Sites    []string  `json:"sites,omitempty"`
	Number   int       `json:"number,omitempty"`
	Absences []Absence `json:"absences,omitempty"`
	// HasRefusedFork lets an acceptance cover the devices of a fork that are shut out.
	HasRefusedFork bool `json:"refused_fork,omitempty"`
}

// Absence is a device that a person has accepted as unreachable. It ends when the device returns or sends another sheet.
type Absence struct {
	// Device is AnySheet in a converted acceptance, which covers every device without a sheet of the day.
	Device string `json:"device"`
	// SinceEpoch is the first view in which the device was not present, or 0 if that is unknown.
	SinceEpoch uint64 `json:"since,omitempty"`
	// Number is that of its registration, which it replaces on its return. It is 0 in a converted acceptance.
	Number int `json:"number,omitempty"`
	// SheetsHash identifies its files of the day.
	SheetsHash string `json:"sheets,omitempty"`
}

// getKey returns the name under which a person undoes the event.
func (e *Event) getKey() string { return cmp.Or(e.Token, e.ID) }

func (e *Event) isFromConversion() bool {
	return e.IsConverted || strings.HasPrefix(e.ID, ConvertedPrefix)
}

// ListNamedIDs returns the IDs of the sheets and events that the event refers to.
func (e *Event) ListNamedIDs() []string {
	if e.Action == ActionEnroll {
		return nil
	}
	return slices.DeleteFunc(slices.Concat([]string{e.Sheet}, e.Others, e.Seen), func(id string) bool { return id == "" || id == AnySheet })
}
