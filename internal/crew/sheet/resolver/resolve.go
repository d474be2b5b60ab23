package resolver

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"cepheid.example/ceres/client"
)

// file is one job with the event that sent it.
type file struct {
	*Result
	sent *Event
	// hasOwnID means that sent is derived from the job's ID. idQuestion is then set if that ID is doubtful.
	hasOwnID   bool
	idQuestion string
	// day is empty if it is unknown or in doubt, and assignment is the event that has chosen it, or nil.
	day        string
	assignment *Event
	hasDay     bool // day is computed
	isDisputed bool // assignments contradict each other
	// hasReceivedEqual means that it has no result, and that another run has read its content as quantities received.
	hasReceivedEqual bool
	// allDays holds each day for which an assigned file was sent, or to which it was ever assigned.
	allDays []string
	order   int64
	sheet   *sheet
}

// sheet is a file with its copies.
type sheet struct {
	// Result is that of the copy whose totals count. Its ID is the sheet's.
	*Result
	// files starts with the one that events name.
	files      []*file
	day, scope string
	isDelivery bool
	// events holds all that name one of the files, and decisions those that a person can undo, with their cancellations.
	events, decisions []*Event

	withdrawals []*Event // those that nothing overrides
	isWithdrawn bool
	// isContested means that a withdrawal and a replacement by the sheet have not seen each other.
	isContested       bool
	targets, sources  []*link
	origins           []*sheet // the sheet, the one that it corrects, and so on
	addsTo            map[*sheet]bool
	addsToAny         bool
	isReplaced        bool
	replacedSites     map[string]*sheet
	rivals, relatives []*sheet
	// equals holds the sheets of the scope with the same content, itself included.
	equals []*sheet
}

// isLive reports whether the sheet has totals that nobody has withdrawn.
func (s *sheet) isLive() bool { return s.State == client.SheetCounted && !s.isWithdrawn }

// isCurrent reports whether the sheet counts at some site unless it has a question.
func (s *sheet) isCurrent() bool { return s.isLive() && !s.isReplaced }

func compareFiles(left, right *file) int {
	return cmp.Or(cmp.Compare(left.order, right.order), left.sent.Time.Compare(right.sent.Time), compareIDs(left.ID, right.ID))
}

func compareSheets(left, right *sheet) int { return compareFiles(left.files[0], right.files[0]) }

// Resolution holds the state of every sheet in a set of [Records]. Its methods are safe for concurrent use.
type Resolution struct {
	records *Records
	prefix  string
	files   map[string]*file
	aliases map[string]string
	sheets  []*sheet // in order
	// events is sorted by ID, and byAction omits the undone ones.
	events   []*Event
	byAction map[Action][]*Event
	undos    map[string]*Event // by the key that they cancel
	// claims holds the current sheets of each site, in the order of their arrival there.
	claims      map[siteKey][]claim
	evidence    map[string][]Evidence
	rowEvidence map[uint32][]*Evidence
	daySites    map[string]map[string]SiteSummary
	siteLists   map[string]*siteList // for the days with sheets
}

// Resolve is a pure function of what was added, in any order. prefix is that of a sum by IDs, or empty.
// Nothing may be added to r afterwards.
func (r *Records) Resolve(prefix string) *Resolution {
	resolution := &Resolution{
		records: r, prefix: prefix, files: map[string]*file{}, aliases: map[string]string{}, events: r.ListEvents(),
		byAction: map[Action][]*Event{}, undos: map[string]*Event{}, siteLists: map[string]*siteList{},
	}
	for _, event := range resolution.events {
		if event.Action == ActionUndo {
			resolution.undos[event.Token] = event
		}
	}
	for _, event := range resolution.events {
		if !resolution.isUndone(event) {
			resolution.byAction[event.Action] = append(resolution.byAction[event.Action], event)
		}
	}
	resolution.addFiles()
	resolution.assignDays()
	resolution.foldCopies(slices.SortedFunc(maps.Values(resolution.files), compareFiles))
	resolution.attachEvents()
	resolution.linkSheets()
	resolution.addClaims()
	resolution.addEvidence()
	for _, s := range resolution.sheets {
		resolution.siteLists[s.day] = resolution.getSiteList(s.day)
	}
	return resolution
}

// GetRecords returns the input, which must be cloned before anything is added.
func (r *Resolution) GetRecords() *Records { return r.records }

func (r *Resolution) isUndone(event *Event) bool {
	return event.Action != ActionUndo && r.undos[event.getKey()] != nil
}

func (r *Resolution) addFiles() {
	for _, event := range r.events {
		if event.Action != ActionSend {
			continue
		}
		// An earlier release stored how a file was sent before its job.
		missing := &Result{ID: event.ID, ContentKey: event.ID, State: client.SheetPending, Reason: UnfinishedUploadReason}
		r.files[event.ID] = &file{Result: cmp.Or(r.records.results[event.ID], missing), sent: event}
	}
	r.addOwnIDFiles()
	for _, event := range r.events {
		for _, alias := range event.Aliases {
			r.aliases[alias] = cmp.Or(r.aliases[alias], event.ID)
		}
	}
	for _, f := range r.files {
		if id := r.FindFileID(f.sent.Sheet); id != f.sent.Sheet {
			f.sent = new(*f.sent)
			f.sent.Sheet = id
		}
	}
}

// FindFileID returns the ID of the file that id names, or id. An earlier release also
// printed IDs that no job got. One of those names the file with an alias of its FormatAlias.
func (r *Resolution) FindFileID(id string) string {
	if r.files[id] != nil {
		return id
	}
	return cmp.Or(r.aliases[id], r.aliases[FormatAlias(id)], id)
}

// FormatAlias returns "tally/DAY/NAME@FINGERPRINT" without NAME, or "" for an ID of another form.
func FormatAlias(id string) string {
	if day, index := GetDay(id), strings.LastIndexByte(id, '@'); day != "" && index >= 0 {
		return FormatDayPrefix(day) + id[index:]
	}
	return ""
}

// UnfinishedUploadReason is that of a sheet of an earlier release whose job was never saved.
const UnfinishedUploadReason = "its upload has not finished; send the file again, or withdraw it"

// findSheet returns nil if no file has id.
func (r *Resolution) findSheet(id string) *sheet {
	if found := r.files[id]; found != nil {
		return found.sheet
	}
	return nil
}

// hasSeen reports whether the sender of event knew earlier. That of a correction knew the files that it corrects.
func (r *Resolution) hasSeen(event, earlier *Event) bool {
	if slices.Contains(event.Seen, earlier.ID) || isDerivedAnswer(earlier) && !event.isFromConversion() {
		return true
	}
	for range len(r.files) { // IDs that a client has chosen may form a cycle
		target := r.files[event.Sheet]
		if target == nil || earlier.Action != ActionSend {
			return false
		}
		if event = target.sent; event == earlier {
			return true
		}
	}
	return false
}

// attachEvents sets the events and decisions of each sheet.
func (r *Resolution) attachEvents() {
	sheetsByKey := map[string][]*sheet{}
	attach := func(s *sheet, event *Event, isDecision bool) {
		if s == nil || len(s.events) > 0 && s.events[len(s.events)-1] == event {
			return
		}
		s.events = append(s.events, event)
		if isDecision {
			s.decisions, sheetsByKey[event.getKey()] = append(s.decisions, event), append(sheetsByKey[event.getKey()], s)
		}
	}
	for _, s := range r.sheets {
		for _, f := range s.files {
			action := r.describeAction(f.sent, s)
			attach(s, f.sent, action != "")
			attach(r.findSheet(f.sent.Sheet), f.sent, action == "replace")
		}
	}
	for _, event := range r.events {
		if event.Action == ActionSend || event.Action == ActionUndo {
			continue
		}
		for _, id := range append([]string{event.Sheet}, event.Others...) {
			if s := r.findSheet(id); s != nil {
				attach(s, event, r.describeAction(event, s) != "")
			}
		}
	}
	for _, undo := range r.byAction[ActionUndo] {
		for _, s := range slices.Clone(sheetsByKey[undo.Token]) {
			attach(s, undo, !isDerived(undo))
		}
	}
}
