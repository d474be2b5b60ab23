package restore

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// maxOutputQueries bounds the queries for which this device reads or fetches a file. Their senders repeat the others.
const maxOutputQueries = 64

type outputQuery struct {
	wire.OutputQuery
	sender model.DeviceID
}

// HandleOutputQuery reads the output, fetches it if it is missing and offered (O7), and then replies.
func (r *Restorer) HandleOutputQuery(from *model.Peer, message *wire.OutputQuery) {
	query, host, refs := outputQuery{*message, from.Device}, r.env.Host, []model.BlobRef{message.Output}
	if len(r.outputQueries) >= maxOutputQueries || slices.Contains(r.outputQueries, query) {
		return
	}
	r.outputQueries = append(r.outputQueries, query)
	sendReply := func() {
		r.outputQueries = slices.DeleteFunc(r.outputQueries, func(other outputQuery) bool { return other == query })
		r.env.Send(from, &wire.OutputReply{Key: query.Key, Output: query.Output, HasOutput: host.HasBlob(query.Output)})
	}
	host.VerifyBlobs(refs, func() {
		if !query.IsOffer || !r.needsOutput(query.Key, query.Output) {
			sendReply()
			return
		}
		host.FetchBlobs(refs, r.records.ListSources(query.Key, from), func(error) {
			r.AddBlobSource(query.Key.GetShard(), nil) // The pass updates CountMissingOutputs.
			sendReply()
		})
	})
}

// needsOutput reports whether this device lacks output, should hold it for the job with key, and has the space.
func (r *Restorer) needsOutput(key model.JobKey, output model.BlobRef) bool {
	record := r.ledger.GetCommitted(key)
	return record != nil && record.Outcome.OutputRef == output && r.env.IsInGroup(key.GetShard()) &&
		!r.env.Host.HasBlob(output) && !r.env.Host.IsDiskLow(int(output.Size))
}
