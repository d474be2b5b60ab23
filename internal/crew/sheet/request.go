package sheet

import (
	"cmp"
	"context"
	"crypto/rand"
	"math"
	"slices"
	"strings"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

// request reads the jobs and records on which one sheet's state depends, and appends
// to their logs. After the first error its methods do nothing, and finish returns that error.
type request struct {
	*Service
	*Resolution
	ctx   context.Context
	err   error
	id    string // of the sheet
	isNew bool   // the request wrote the first entry of the sheet's log
	// token starts the token of each decision, so a request that is repeated with it decides nothing twice.
	token     string
	startTime time.Time // or when it was queued
	// seenCount is the sheet's DecisionCount on which the request's decision is based, or AnyCount.
	seenCount int
	isLoaded  map[string]bool
	imported  map[string][]*record
	// isListed holds the days that the request has listed. If isListingReused is set, an earlier listing is enough.
	isListed        map[string]bool
	isListingReused bool
}

// MakeToken returns a new ID for a decision or a queued sheet.
func MakeToken() string { return strings.ToLower(rand.Text()[:10]) }

func hasToken(entries []*record, token string) bool {
	return token != "" && slices.ContainsFunc(entries, func(entry *record) bool { return entry.Token == token && entry.Action != actionSend })
}

func hasEntry(entries []*record, entry record) bool {
	return slices.ContainsFunc(entries, func(other *record) bool { return other.Token == entry.Token && other.Action == entry.Action })
}

func (s *Service) newRequest(ctx context.Context) *request {
	return &request{
		Service: s, Resolution: &Resolution{records: NewRecords()}, ctx: ctx, token: MakeToken(), startTime: s.getTime(), seenCount: AnyCount,
		isLoaded: map[string]bool{"": true}, imported: map[string][]*record{}, isListed: map[string]bool{},
	}
}

func (s *Service) getShortDeviceID() string { return FormatDevice(s.device.GetStatus().Device) }

// FormatDevice returns the short ID of a device in records.
func FormatDevice(device model.DeviceID) string { return device.String()[:8] }

func (r *request) getSheet() *version { return r.versions[r.id] }

func (r *request) resolveRecords() { r.Resolution = r.records.resolveWithImports(r.imported, "") }

// loadSheets reads the sheets ids, and all that they replace or are replaced by.
func (r *request) loadSheets(ids ...string) {
	for r.err == nil && len(ids) > 0 {
		var newIDs []string
		for _, id := range ids {
			if !r.isLoaded[id] {
				r.isLoaded[id], newIDs = true, append(newIDs, id)
			}
		}
		revisionIDs := make([]string, len(newIDs))
		r.err = runConcurrently(newIDs, func(index int, id string) error {
			err := runSteps(func() error { return r.loadJob(id, 0) }, func() error { return r.loadLog(id) }, func() (err error) {
				revisionIDs[index], err = r.findFirstRevision(id)
				return err
			})
			if err == nil && r.records.needsImport(id) {
				err = r.loadLog(id) // its sender may have written both between the two reads
			}
			return err
		})
		ids = nil
		for index, id := range newIDs {
			if revisionIDs[index] != "" && r.records.jobs[id] != nil && !r.records.needsImport(id) {
				ids = append(ids, revisionIDs[index])
			}
			if r.err == nil && r.records.needsImport(id) && IsResolverInput(id, r.records.jobs[id].spec.Program) {
				r.importJob(id, cmp.Or(GetDay(id), client.NoDay))
			}
			for _, entry := range slices.Concat(r.imported[id], r.records.logs[formatSheetLog(id)]) {
				if entry.Action != actionConfirm && entry.Action != actionRepeat {
					ids = append(ids, entry.Others...)
				}
			}
		}
	}
	r.resolveRecords()
}

func (r *request) loadJob(id string, wait time.Duration) error {
	saved, err := r.readJob(r.ctx, id, wait)
	if saved == nil {
		return err
	}
	return r.addJob(r.ctx, r.records, id, saved)
}

func (r *request) loadLog(id string) error {
	entries, err := r.readLog(r.ctx, formatSheetLog(id), 0)
	r.records.addEntries(formatSheetLog(id), entries...)
	return err
}

func (r *request) loadSiteDecisions() error {
	entries, err := r.refreshLog(r.ctx, &r.siteDecisions)
	r.records.addEntries(siteDecisionLog, entries...)
	return ignoreBlockedShard(err)
}

// findSheet loads a sheet, and returns its ID, which differs if id is an alias, has the sheet's
// fingerprint under another name, is the ID under which a sheet with another ID was queued, or ends in movedSuffix.
func (r *request) findSheet(id string) string {
	id = strings.TrimSuffix(id, movedSuffix)
	r.loadSheets(id)
	if copyID := r.findQueuedCopy(id); copyID != "" && r.records.jobs[id] == nil {
		return r.findSheet(copyID)
	}
	if entries := r.records.logs[formatSheetLog(id)]; r.records.jobs[id] == nil && len(entries) > 0 {
		id = cmp.Or(entries[len(entries)-1].ID, id)
		r.loadSheets(id)
	}
	if undatedID := deriveUndatedID(id); r.versions[id] == nil && undatedID != "" {
		r.loadSheets(undatedID)
		if r.versions[undatedID] != nil {
			id = undatedID
		}
	}
	for range len(r.versions) {
		if v := r.versions[id]; v != nil {
			id = cmp.Or(v.aliasedID, id)
		}
	}
	if r.err == nil && r.versions[id] == nil {
		r.err = newError(client.CodeNotFound, "no sheet has the job ID %q", id)
	}
	return id
}

// findFirstRevision returns the ID of the job ID/revision-1, which the log of the sent sheet id does not name, or "".
func (r *request) findFirstRevision(id string) (string, error) {
	firstID := id + revisionSeparator + "1"
	if len(firstID) > model.MaxJobIDSize {
		return "", nil
	}
	saved, err := r.readJob(r.ctx, firstID, 0)
	if saved == nil {
		return "", ignoreBlockedShard(err)
	}
	return firstID, nil
}

// loadNeighbors reads the other sheets of the sheet's sites. It reports whether the index lacks the sheet itself.
func (r *request) loadNeighbors() (needsIndexing bool) {
	if r.err != nil {
		return false
	}
	v := r.getSheet()
	needsIndexing = r.loadSiteSheets(v)
	r.loadOriginals(v.targetIDs)
	return needsIndexing && !v.isImported() && r.err == nil
}

// loadOriginals reads the sheets of which an imported job among ids may be a copy.
func (r *request) loadOriginals(ids []string) {
	for _, id := range ids {
		if v := r.versions[id]; r.err == nil && v != nil && v.isImported() {
			r.loadSiteSheets(v)
		}
	}
}

// loadSiteSheets reads the sheets that share a site with v, and reports whether the index lacks v.
func (r *request) loadSiteSheets(v *version) (isUnindexed bool) {
	keys, unindexed := v.listSiteKeys(), r.getUnindexedSheets(v.day)
	ids := make([][]string, len(keys))
	r.err = cmp.Or(r.err, runConcurrently(keys, func(index int, key siteKey) error {
		entries, err := r.readEntries(r.ctx, formatSiteLog(key), 0, 0)
		ids[index] = slices.Clone(unindexed.idsBySite[key])
		for _, entry := range entries {
			ids[index] = append(ids[index], entry.ID)
		}
		return err
	}))
	r.isListingReused = true
	r.loadSheets(slices.Concat(ids...)...)
	for index, key := range keys {
		isUnindexed = isUnindexed || key.isDelivery == v.isDelivery && !slices.Contains(ids[index], v.id)
	}
	return isUnindexed
}

// openSheet loads all that the state of sheet id depends on. It indexes a sheet whose node has stopped before doing so.
func (r *request) openSheet(id string) *request {
	r.err = cmp.Or(r.err, r.loadSiteDecisions())
	r.id = r.findSheet(id)
	if r.loadNeighbors() {
		ctx, cancel := context.WithTimeout(r.ctx, indexRepairTimeout)
		defer cancel()
		_, _ = r.indexSheet(ctx, r.getSheet(), false) // the next request or sum tries again
		r.loadNeighbors()
	}
	return r
}

// openNamedSheet is openSheet for the sheet that a command changes.
func (r *request) openNamedSheet(name string) *request { return r.openSheet(r.findNamedSheet(name)) }

// appendToSheet appends entry to the log of sheet id, unless that has one with its action and token.
func (r *request) appendToSheet(id string, entry record) {
	log := formatSheetLog(id)
	entries := r.records.logs[log]
	if r.err != nil || hasEntry(entries, entry) {
		return
	}
	entry.ID, entry.index, entry.Time, entry.Device = id, len(entries), cmp.Or(entry.Time, r.startTime), r.getShortDeviceID()
	r.setOrder(&entry, entries)
	if entry.isDecision() {
		r.err = r.writeDecision(log, entry)
	} else {
		r.err = r.appendEntry(r.ctx, log, &entry, outcomeTimeout)
	}
	if r.err != nil {
		return
	}
	r.records.addEntries(log, &entry)
	r.resolveRecords()
}

// makeDecision returns an entry whose token is the same in each repetition of the request.
func (r *request) makeDecision(action string, question client.Question, otherIDs ...string) record {
	return record{Action: action, Token: hashKey(r.token, action, string(question))[:10], Question: question, Others: otherIDs}
}

// updateIndex enters a sheet under its current day and kind.
func (r *request) updateIndex(id string) (hasNeighbors bool) {
	if r.err == nil {
		hasNeighbors, r.err = r.indexSheet(r.ctx, r.versions[id], r.isNew)
	}
	return hasNeighbors
}

// finish returns the sheet's state with its totals.
func (r *request) finish() (client.Sheet, error) {
	if r.err != nil {
		return client.Sheet{}, r.err
	}
	sheet := r.describeState(r.getSheet(), math.MaxInt)
	for _, row := range r.getSheet().rows {
		name := r.records.names[row.nameIndex]
		sheet.Totals = append(sheet.Totals, client.Total{Site: name.Site, Item: name.Item, Unit: name.Unit, Quantity: row.quantity.String(), SheetCount: 1})
	}
	for _, other := range r.listVersions(r.getSheet())[1:] {
		sheet.VersionIDs = append(sheet.VersionIDs, other.id)
	}
	sheet.ReplacedIDs = r.listReplacedIDs(r.getSheet())
	return sheet, nil
}

// listReplacedIDs returns the live sheets of v's lineage that would have no head if v were withdrawn.
func (r *request) listReplacedIDs(v *version) (ids []string) {
	wasWithdrawn := v.isWithdrawn
	v.isWithdrawn = true
	for _, member := range v.lineage[1:] {
		if member.isLive() && r.findHead(member, nil, map[*version]bool{}) == nil {
			ids = append(ids, member.id)
		}
	}
	v.isWithdrawn = wasWithdrawn
	return ids
}
