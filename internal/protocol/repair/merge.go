package repair

import (
	"cmp"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/coverage"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/wire"
)

// fetchCheckInterval is how often a page that waits for blobs checks whether it still needs them.
const fetchCheckInterval = 250 * time.Millisecond

// receivedPage is a page with its origin.
type receivedPage struct {
	*wire.ShardPage
	peer   *model.Peer
	source coverage.Source
}

// listAwaitedBlobs returns the required blobs of an uncommitted record of page that this device lacks and the source has (C6).
func (r *Repair) listAwaitedBlobs(page *wire.ShardPage, record *model.Record) []model.BlobRef {
	if record.IsCommitted {
		return nil
	}
	return slices.DeleteFunc(r.records.ListMissingBlobs(record.ListRequiredBlobs()), func(ref model.BlobRef) bool { return slices.Contains(page.LostBlobs, ref) })
}

// listMissingBlobs returns the awaited blobs of the page's records that this device needs.
func (r *Repair) listMissingBlobs(page *wire.ShardPage) (missing []model.BlobRef) {
	for _, record := range page.Records {
		if refs := r.listAwaitedBlobs(page, record); len(refs) > 0 && r.records.NeedsRecord(model.HashJobID(record.ID), record) {
			missing = append(missing, refs...)
		}
	}
	slices.SortFunc(missing, func(left, right model.BlobRef) int { return slices.Compare(left.Digest[:], right.Digest[:]) })
	return slices.Compact(missing)
}

// receivePage merges page once its awaited blobs are local. Meanwhile the other shards of its source go on.
func (r *Repair) receivePage(t *transfer, page receivedPage) {
	missing := r.listMissingBlobs(page.ShardPage)
	if len(missing) == 0 {
		r.finishPage(t, page)
		return
	}
	sources := []model.Peer{*page.peer}
	for _, member := range r.env.View.GetGroup(t.shard.id).Members {
		if member.Device != r.env.Self.Device && member.Device != page.peer.Device {
			sources = append(sources, member.Peer)
		}
	}
	var timer machine.Timer
	r.windowUsage += r.getMinPageSize()
	r.fetchingPages[page.ShardPage] = struct{}{}
	cancel := r.env.Host.FetchBlobs(missing, sources, func(error) {
		timer.Stop()
		delete(r.fetchingPages, page.ShardPage)
		r.releaseWindow(r.getMinPageSize())
		if t.isCurrent() {
			r.finishPage(t, page)
		}
	})
	// Most blobs are the inputs of running jobs, which a commit makes unnecessary.
	var checkFetch func()
	checkFetch = func() {
		if t.isCurrent() && len(r.listMissingBlobs(page.ShardPage)) > 0 {
			r.env.StartTimer(&timer, fetchCheckInterval, checkFetch)
		} else {
			cancel()
		}
	}
	r.env.StartTimer(&timer, fetchCheckInterval, checkFetch)
}

// VisitBlobs calls visit for the blobs of the pages that wait for a fetch. The first
// of them must not be collected while the last is still on its way. It also visits the copies of overflow_upgrade.go.
func (r *Repair) VisitBlobs(visit func(model.BlobRef)) {
	r.ledger.VisitOverflowCopies(func(output wire.JobOutput) { visit(output.Ref) })
	for page := range r.fetchingPages {
		for _, record := range page.Records {
			for _, ref := range record.ListBlobs() {
				visit(ref)
			}
		}
	}
}

func (r *Repair) finishPage(t *transfer, page receivedPage) {
	if r.mergePage(t, page) {
		r.queueTransfer(t, page.peer)
		r.startPrefetches(t, page)
	} else if t.parent == nil {
		r.advanceCatchUp(t.shard)
	}
}

// mergePage stores the page's records and reports whether the transfer goes on.
func (r *Repair) mergePage(t *transfer, page receivedPage) bool {
	if t.state == nil || mutation.IsRemoved(mutation.CoverageIsReadFirst) {
		t.state, t.source, t.disputeCount = &page.State, page.source, page.DisputeCount
		t.incarnation = cmp.Or(t.incarnation, page.peer.Incarnation)
	}
	isVoid := t.incarnation != page.peer.Incarnation || t.source.DroppedBefore != page.source.DroppedBefore || t.disputeCount != page.DisputeCount
	if page.Shard != t.shard.id || isVoid && !mutation.IsRemoved(mutation.TransferChecksSession) {
		return false
	}
	downgradeRecords(t.shard, page.ShardPage)
	var encoded []byte
	for _, record := range page.Records {
		key := model.HashJobID(record.ID)
		if !r.records.NeedsRecord(key, record) {
			continue
		}
		if len(r.listAwaitedBlobs(page.ShardPage, record)) > 0 {
			return false
		}
		r.records.MergeRecord(key, record)
		if record.IsCommitted && record.Ballot.Epoch < t.shard.checkedPrefix.epoch {
			t.shard.checkedPrefix = checkedPrefix{} // The record may be unverified and precede the cursor.
		}
		if len(r.records.ListMissingBlobs(record.ListBlobs())) > 0 {
			r.restorer.RestoreShardBlobs(t.shard.id, page.peer)
		}
		encoded = wire.RecordFormat.Append(encoded[:0], record)
		r.repairedBytes += uint64(len(encoded))
	}
	t.cursor = page.Cursor
	if page.PrefixDiffers {
		t.lookback = max(firstLookback, t.lookback*lookbackFactor)
		r.rewindTransfer(t)
	}
	if page.IsLast && t.parent == nil {
		r.completeTransfer(t.shard, t.source, t.state)
	}
	return !page.IsLast
}
