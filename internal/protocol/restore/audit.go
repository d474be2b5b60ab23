package restore

import (
	"maps"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	maxActiveAudits = 16
	// An audit that finds too few copies is repeated after minAuditDelay plus a quarter of the time since the latest
	// change, and within maxPendingAuditDelay while one is being fetched. Any other is repeated after maxRestoreDelay.
	minAuditDelay        = 2 * time.Second
	maxPendingAuditDelay = 30 * time.Second
	// maxOverflowCandidates bounds the devices behind the group in a shard's ranking that an audit asks.
	maxOverflowCandidates = 32
	// A query has up to maxQueriedOutputs outputs, and a further one only below maxQueriedSize bytes, which its receiver may have to read.
	maxQueriedOutputs = 16
	maxQueriedSize    = 4 << 20
	maxQueriedHolders = 8
	queryTimeout      = time.Second
	maxQueryAttempts  = 3
	// silentQueryTimeout limits the single attempt for a device that has ignored a query and sent no reply since.
	silentQueryTimeout = 50 * time.Millisecond
	// minDepartureCopies is the number of copies that a departure leaves at least, if the group has that many other members.
	minDepartureCopies = 2
)

// shardAudit counts the copies of those outputs of a shard that its group may be unable to hold, and adds overflow copies (C9).
type shardAudit struct {
	shard model.Shard
	// isDeparting means that the audit covers all outputs of this device, and does not count it. isSafeToLeave is its result.
	isDeparting, isSafeToLeave bool
	// coversHeldOutputs means that the audit covers the outputs that this device has, because members lack even their records (C11).
	coversHeldOutputs bool
	// holders and intervalStart are what the latest pass has relied on.
	holders       []model.DeviceID
	intervalStart model.Epoch
	changedAt     time.Duration
	isQueued      bool
	// needsCheck means that the latest pass has found enough copies to give up one, so the next has their holders read them.
	needsCheck bool
	timer      machine.Timer // until the next pass, or the timeout of a query
	pass       *auditPass
	searches   []*outputSearch
}

// auditPass asks one candidate after another about each batch of outputs.
type auditPass struct {
	remaining []wire.JobOutput
	// candidates holds the group's other memberCount members, the former holders, and then the next devices in the ranking.
	candidates               []*model.Member
	quota                    placement.SiteQuota
	memberCount, targetCount int
	needsCheck               bool

	batch          []auditedOutput
	batchHolders   []model.DeviceID
	candidateIndex int
	query          *wire.CopyQuery
	attemptCount   int

	isIncomplete, hasPendingCopy, isUnsafeToLeave, isOutdated bool
}

// requestAudit starts a pass over shard soon, because its outputs or their holders have changed.
func (r *Restorer) requestAudit(shard model.Shard) {
	if r.audits[shard] == nil {
		r.audits[shard] = &shardAudit{shard: shard}
	}
	a := r.audits[shard]
	a.changedAt, a.isSafeToLeave = r.env.Now(), false
	if a.pass != nil {
		a.pass.isOutdated = true
	} else if !a.isQueued {
		r.scheduleAudit(a, minAuditDelay)
	}
}

func (r *Restorer) scheduleAudit(a *shardAudit, delay time.Duration) {
	r.env.AdvanceTimer(&a.timer, delay, func() {
		a.isQueued, r.auditQueue = true, append(r.auditQueue, a)
		r.startAudits()
	})
}

// IsSafeToLeave reports whether other devices have read enough copies of this device's committed outputs of shard,
// and otherwise works toward that until ResetDeparture.
func (r *Restorer) IsSafeToLeave(shard model.Shard) bool {
	if a := r.audits[shard]; a == nil || !a.isDeparting {
		r.requestAudit(shard)
		r.audits[shard].isDeparting = true
	}
	return r.audits[shard].isSafeToLeave
}

// SetAuditOfHeldOutputs starts or ends counting the copies of the committed outputs of shard that this device has.
func (r *Restorer) SetAuditOfHeldOutputs(shard model.Shard, isEnabled bool) {
	switch a := r.audits[shard]; {
	case a != nil && !isEnabled:
		a.coversHeldOutputs = false
	case isEnabled && (a == nil || !a.coversHeldOutputs) && r.HasShardBlobs(shard):
		r.requestAudit(shard)
		r.audits[shard].coversHeldOutputs = true
	}
}

// ResetDeparture discards the results of IsSafeToLeave.
func (r *Restorer) ResetDeparture() {
	for _, shard := range slices.Sorted(maps.Keys(r.audits)) {
		if a := r.audits[shard]; a.isDeparting {
			a.isDeparting = false
			r.requestAudit(shard)
		}
	}
}

// repeatOutdatedAudits follows a view change.
func (r *Restorer) repeatOutdatedAudits() {
	isGone := func(device model.DeviceID) bool { return r.env.View.FindPresentMember(device) == nil }
	maps.DeleteFunc(r.silentDevices, func(device model.DeviceID, _ bool) bool { return isGone(device) })
	for _, shard := range slices.Sorted(maps.Keys(r.audits)) {
		if a := r.audits[shard]; a.intervalStart != r.env.View.GetGroup(shard).IntervalStart || slices.ContainsFunc(a.holders, isGone) {
			r.requestAudit(shard)
		}
	}
}

func (r *Restorer) startAudits() {
	for len(r.auditQueue) > 0 && len(r.activeAudits) < maxActiveAudits {
		a := r.auditQueue[0]
		r.auditQueue, a.isQueued = r.auditQueue[1:], false
		if r.env.IsMember || a.isDeparting {
			r.startAudit(a)
		} else {
			r.scheduleAudit(a, maxPendingAuditDelay)
		}
	}
}

// listAuditedOutputs returns the overflow copies, the outputs of searches, and those that a member lacks or a departing device has.
func (r *Restorer) listAuditedOutputs(a *shardAudit) []wire.JobOutput {
	outputs := r.ledger.ListOverflowCopies(a.shard)
	for _, search := range a.searches {
		outputs = append(outputs, search.output)
	}
	if isInGroup := r.env.IsInGroup(a.shard); a.isDeparting || a.coversHeldOutputs || isInGroup {
		r.ledger.ScanOutputBlobs(a.shard, model.JobKey{}, func(key model.JobKey, ref model.BlobRef) bool {
			if isMissing := r.lacksBlobFile(ref); a.isDeparting || isMissing && isInGroup || !isMissing && a.coversHeldOutputs {
				outputs = append(outputs, wire.JobOutput{Key: key, Ref: ref})
			}
			return true
		})
	}
	return slices.DeleteFunc(outputs, func(output wire.JobOutput) bool {
		return a.isDeparting && r.lacksBlobFile(output.Ref) && r.findOutputSearch(output) == nil
	})
}

func (r *Restorer) startAudit(a *shardAudit) {
	view, pass := r.env.View, &auditPass{remaining: r.listAuditedOutputs(a), needsCheck: a.needsCheck}
	if len(pass.remaining) == 0 && !a.isDeparting {
		delete(r.audits, a.shard)
		return
	}
	addCandidate := func(device model.DeviceID) {
		member := view.FindPresentMember(device)
		if member != nil && device != r.env.Self.Device && !slices.Contains(pass.candidates, member) {
			pass.candidates = append(pass.candidates, member)
		}
	}
	group := view.GetGroup(a.shard)
	for _, member := range group.Members {
		addCandidate(member.Device)
	}
	pass.memberCount, pass.targetCount, pass.quota = len(pass.candidates), len(group.Members)/2+1, view.MakeSiteQuota(group)
	if a.isDeparting {
		pass.targetCount = pass.memberCount/2 + 1
	}
	for _, holder := range r.formerHolders[a.shard] {
		addCandidate(holder.Device)
	}
	for _, member := range view.ListRankedMembers(a.shard, view.GroupSize+maxOverflowCandidates) {
		addCandidate(member.Device)
	}
	a.pass, a.holders, a.intervalStart, a.needsCheck = pass, nil, group.IntervalStart, false
	r.activeAudits = append(r.activeAudits, a)
	r.env.StartTimer(&a.timer, 0, func() { r.continueAudit(a) })
}

// continueAudit sends the next query, or ends the pass. Every member is asked, so that each learns of the holders outside the group.
func (r *Restorer) continueAudit(a *shardAudit) {
	pass := a.pass
	for len(pass.batch) == 0 || pass.candidateIndex == len(pass.candidates) || pass.candidateIndex >= pass.memberCount && !slices.ContainsFunc(pass.batch, pass.lacksCopies) {
		r.finishBatch(a)
		if len(pass.remaining) == 0 {
			r.finishAudit(a)
			return
		}
		r.startBatch(a)
	}
	pass.query = &wire.CopyQuery{ID: r.env.AllocateID(), Holders: slices.Clone(pass.batchHolders), NeedsCheck: pass.needsCheck}
	candidate := pass.candidates[pass.candidateIndex]
	for _, output := range pass.batch {
		needsCopy := !r.silentDevices[candidate.Device] && pass.needsCopyAt(output, candidate.GetSiteID())
		pass.query.Outputs = append(pass.query.Outputs, wire.QueriedOutput{JobOutput: output.JobOutput, NeedsCopy: needsCopy})
	}
	pass.attemptCount = 0
	r.sendCopyQuery(a)
}

func (r *Restorer) startBatch(a *shardAudit) {
	pass := a.pass
	pass.batchHolders, pass.candidateIndex = nil, 0
	for size := 0; len(pass.remaining) > 0 && len(pass.batch) < maxQueriedOutputs && size < maxQueriedSize; pass.remaining = pass.remaining[1:] {
		output := auditedOutput{JobOutput: pass.remaining[0]}
		output.addSupersedingMember(r.findSupersedingJobID(output.JobOutput))
		if state := r.getCopyState(output.JobOutput); state != wire.CopyAbsent {
			output.hasSource = true
			pass.addBatchHolder(r.env.Self.Device)
			if !a.isDeparting {
				output.copySites = append(output.copySites, r.env.Self.GetSiteID())
			}
		} else if search := r.findOutputSearch(output.JobOutput); search != nil {
			// The members learn from the query where to fetch the output when its job commits again.
			for _, holder := range search.holders {
				pass.addBatchHolder(holder)
			}
		}
		pass.batch, size = append(pass.batch, output), size+int(output.Ref.Size)
	}
}

// addBatchHolder puts the latest holder first, which spares the uplink of the first.
func (p *auditPass) addBatchHolder(device model.DeviceID) {
	others := slices.DeleteFunc(p.batchHolders, func(other model.DeviceID) bool { return other == device })
	p.batchHolders = slices.Insert(others[:min(len(others), maxQueriedHolders-1)], 0, device)
}

func (r *Restorer) sendCopyQuery(a *shardAudit) {
	pass := a.pass
	candidate := &pass.candidates[pass.candidateIndex].Peer
	if pass.attemptCount == maxQueryAttempts {
		r.silentDevices[candidate.Device] = true
	}
	isSilent := r.silentDevices[candidate.Device]
	if isSilent && pass.attemptCount > 0 || r.env.View.FindPresentMember(candidate.Device) == nil {
		pass.candidateIndex++
		r.continueAudit(a)
		return
	}
	r.env.Send(candidate, pass.query)
	timeout := r.env.StretchTimeout(queryTimeout << pass.attemptCount)
	if isSilent {
		timeout = silentQueryTimeout
	}
	r.env.StartTimer(&a.timer, timeout, func() { r.sendCopyQuery(a) })
	pass.attemptCount++
}

// HandleCopyReply counts the copies of the candidate that was asked.
func (r *Restorer) HandleCopyReply(from *model.Peer, reply *wire.CopyReply) {
	delete(r.silentDevices, from.Device)
	index := slices.IndexFunc(r.activeAudits, func(a *shardAudit) bool { return a.pass.query != nil && a.pass.query.ID == reply.ID })
	if index < 0 {
		return
	}
	a := r.activeAudits[index]
	pass := a.pass
	if from.Device != pass.candidates[pass.candidateIndex].Device || len(reply.States) != len(pass.batch) {
		return
	}
	isHolder, site := false, pass.candidates[pass.candidateIndex].GetSiteID()
	for index, state := range reply.States {
		switch output := &pass.batch[index]; state {
		case wire.CopyAbsent:
		case wire.CopyPending:
			output.pendingSites = append(output.pendingSites, site)
		case wire.CopyOverflow, wire.CopyRecorded:
			output.copySites, output.hasSource, isHolder = append(output.copySites, site), true, true
			if state == wire.CopyRecorded && pass.candidateIndex < pass.memberCount {
				output.recordedCount++
			}
		}
	}
	for index, jobID := range reply.SupersedingJobIDs {
		if output := &pass.batch[index]; pass.candidateIndex < pass.memberCount && model.HashJobID(jobID) == output.Key {
			output.addSupersedingMember(jobID)
		}
	}
	if isHolder {
		r.addOutsideHolders(a.shard, []model.Peer{*from})
		if !slices.Contains(a.holders, from.Device) {
			a.holders = append(a.holders, from.Device)
		}
		pass.addBatchHolder(from.Device)
	}
	a.timer.Stop()
	pass.candidateIndex++
	r.continueAudit(a)
}

// finishBatch deletes the overflow copies that the group has taken over, replaces the lost ones, and notes what is missing.
func (r *Restorer) finishBatch(a *shardAudit) {
	pass := a.pass
	// If no further device has space, a departure leaves one copy more than the failures of a minority can destroy.
	minDepartureCount := min(pass.targetCount, max(minDepartureCopies, (pass.memberCount+1)/2))
	for _, output := range pass.batch {
		isInGroup, copyCount := output.recordedCount >= pass.targetCount, pass.quota.CountCopies(output.copySites)
		pass.isIncomplete = pass.isIncomplete || copyCount < pass.targetCount
		pass.hasPendingCopy = pass.hasPendingCopy || len(output.pendingSites) > 0 && !isInGroup
		pass.isUnsafeToLeave = pass.isUnsafeToLeave || copyCount < minDepartureCount && !r.lacksBlobFile(output.Ref)
		r.recordSearchResult(output, pass.batchHolders)
		if output.supersedingCount >= pass.targetCount && output.recordedCount == 0 && r.ledger.HasOverflowCopy(output.JobOutput) {
			r.releaseSupersededCopy(a, output)
			continue
		}
		if !a.isDeparting && !pass.isOutdated && r.ledger.HasOverflowCopy(output.JobOutput) {
			r.releaseOverflowCopy(a, output.JobOutput, isInGroup)
		}
		if !a.isDeparting && !isInGroup && output.hasSource && r.canReplaceOverflowCopy(output.JobOutput) {
			pass.hasPendingCopy = true
			r.fetchOverflowCopy(output.JobOutput, r.listPresentPeers(pass.batchHolders))
		}
	}
	pass.batch = nil
}

// releaseOverflowCopy deletes the copy of output if this member's record keeps it, or if a majority of the group has it and has read it.
func (r *Restorer) releaseOverflowCopy(a *shardAudit, output wire.JobOutput, isInGroup bool) {
	switch {
	case r.env.IsInGroup(a.shard) && r.ledger.HasOutputBlob(output), isInGroup && a.pass.needsCheck:
		r.ledger.DeleteOverflowCopy(output)
	case isInGroup:
		a.needsCheck = true
	}
}

func (r *Restorer) finishAudit(a *shardAudit) {
	pass, delay := a.pass, maxRestoreDelay
	hasEnoughCopies := a.isDeparting && !pass.isOutdated && !pass.isUnsafeToLeave && !pass.hasPendingCopy
	a.pass, a.isSafeToLeave = nil, hasEnoughCopies && pass.needsCheck
	a.needsCheck = a.needsCheck || hasEnoughCopies
	backoff := minAuditDelay + (r.env.Now()-a.changedAt)/4
	switch {
	case pass.isOutdated || a.needsCheck && !pass.needsCheck:
		delay = minAuditDelay
	case pass.hasPendingCopy || a.isDeparting || len(a.searches) > 0:
		delay = min(backoff, maxPendingAuditDelay)
	case pass.isIncomplete:
		delay = min(backoff, maxRestoreDelay)
	}
	r.scheduleAudit(a, delay)
	r.activeAudits = slices.DeleteFunc(r.activeAudits, func(other *shardAudit) bool { return other == a })
	r.startAudits()
}
