package restore

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// outputSearch has audits look for an output that a disputed record of this device lacks (C7, C9).
type outputSearch struct {
	output wire.JobOutput
	// holders has the devices that have reported a copy of output, or of another in its batch. It is empty if there was no copy.
	holders    []model.DeviceID
	isAnswered bool
}

// StartOutputSearch audits output until StopOutputSearch. A repeated call has no effect.
func (r *Restorer) StartOutputSearch(output wire.JobOutput) {
	if shard := output.Key.GetShard(); r.findOutputSearch(output) == nil {
		r.requestAudit(shard)
		r.audits[shard].searches = append(r.audits[shard].searches, &outputSearch{output: output})
	}
}

// StopOutputSearch discards the search for output, if there is one.
func (r *Restorer) StopOutputSearch(output wire.JobOutput) {
	if a := r.audits[output.Key.GetShard()]; a != nil {
		a.searches = slices.DeleteFunc(a.searches, func(search *outputSearch) bool { return search.output == output })
	}
}

// HasRemoteCopy reports whether the latest audit in a search for output has found a copy.
func (r *Restorer) HasRemoteCopy(output wire.JobOutput) bool {
	search := r.findOutputSearch(output)
	return search != nil && len(search.holders) > 0
}

// MayHaveRemoteCopy reports whether a search for output awaits its first audit, or the latest has found a copy.
func (r *Restorer) MayHaveRemoteCopy(output wire.JobOutput) bool {
	search := r.findOutputSearch(output)
	return search != nil && (!search.isAnswered || len(search.holders) > 0)
}

func (r *Restorer) findOutputSearch(output wire.JobOutput) *outputSearch {
	if a := r.audits[output.Key.GetShard()]; a != nil {
		if index := slices.IndexFunc(a.searches, func(search *outputSearch) bool { return search.output == output }); index >= 0 {
			return a.searches[index]
		}
	}
	return nil
}

func (r *Restorer) recordSearchResult(output auditedOutput, holders []model.DeviceID) {
	if search := r.findOutputSearch(output.JobOutput); search != nil {
		search.isAnswered, search.holders = true, nil
		if output.hasSource {
			search.holders = slices.Clone(holders)
		}
	}
}

// FetchRemoteCopy fetches output from the holders that its search has found. It fails at once if there are none, or if the disk is full.
func (r *Restorer) FetchRemoteCopy(output wire.JobOutput, done func(isFetched bool)) {
	if !r.HasRemoteCopy(output) || !r.env.Host.HasDiskSpace() {
		done(false)
		return
	}
	holders := r.listPresentPeers(r.findOutputSearch(output).holders)
	r.env.Host.FetchBlobsInBackground([]model.BlobRef{output.Ref}, holders, 0, func(err error) { done(err == nil) })
}
