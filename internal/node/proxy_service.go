package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"cepheid.example/ceres/internal/node/blob"
	"cepheid.example/ceres/internal/node/proxy"
	"cepheid.example/ceres/internal/node/transport"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// maxInlineResponseSize holds any answer. A larger response travels as a blob, which has congestion control.
const maxInlineResponseSize = 48 << 10

// proxyService makes the requests of attached devices as this member's own, under the same limits.
type proxyService struct{ *driver }

// startProxyServer passes each frame to both sides of the calls, which ignore the kinds of the other.
func (d *driver) startProxyServer(caller *proxy.Caller, handler proxy.Handler) {
	d.caller = caller
	server := proxy.NewServer(d.sendProxyFrame, handler)
	d.transport.SetHandler(transport.Proxy, func(messages []transport.Message) {
		for _, message := range messages {
			server.HandleFrame(message.From, message.Payload)
			caller.HandleFrame(message.From, message.Payload)
		}
	})
	d.goroutines.Go(func() {
		<-d.context.Done()
		_ = server.Close() // It never fails.
	})
}

// sendProxyFrame sends a small frame twice, because a loss would delay a client until the next poll.
func (d *driver) sendProxyFrame(to *model.Peer, frame []byte) {
	d.transport.SendRedundantly(to, transport.Proxy, frame)
	d.transport.Flush()
}

func (s proxyService) HandlePing(ctx context.Context, from *model.Peer, ping *wire.ProxyPing) *wire.ProxyPong {
	s.node.responders.recordPing(from, ping.AnswersQueries)
	status, err := tryCall(ctx, s.driver, 0, func(done func(model.Status)) { done(s.core.GetStatus()) })
	if err != nil {
		return nil
	}
	view := s.view.Load()
	pong := proxy.MakePong(&status, view, s.device.ID, s.disk.getFreeSize() > 0, from, ping)
	pong.IsGuest = s.transport.IsGuest(from.Device)
	if offer := proxy.SelectOffer(ping, pong); ping.Worker.Speed != 0 {
		s.loop.post(func() { s.core.OfferWorker(from, offer) })
	}
	if ping.RequestsReferrals {
		proxy.AddReferrals(pong, s.transport.ListContacts())
	} else { // A search also pings members of other sites, and those that the device does not hear.
		s.transport.ConfirmNeighbor(from)
		s.node.distantDevices.recordPing(from, !pong.IsNear)
	}
	if pong.Policy != nil {
		pong.RenewalToken = s.renewCertificate(view, from)
	}
	return pong
}

func (s proxyService) HandleRequest(ctx context.Context, from *model.Peer, encoded []byte) []byte {
	response := &wire.ProxyResponse{}
	request, err := wire.ProxyRequestFormat.Decode(encoded)
	if err == nil {
		s.node.counters.proxiedRequests.Add(1)
		err = s.runRequest(ctx, from, request, response)
	}
	encoded = wire.ProxyResponseFormat.Append(nil, response)
	if err == nil && len(encoded) > maxInlineResponseSize {
		ref := model.MakeBlobRef(encoded)
		s.offerBlob(ctx, from, ref)
		_, err = s.storeBlob(AllowDiskReserve(ctx), bytes.NewReader(encoded), int64(ref.Size), blob.MaxSize)
		encoded = wire.ProxyResponseFormat.Append(nil, &wire.ProxyResponse{Blob: &ref})
	}
	if err == nil {
		return encoded
	}
	failure := max(1, slices.IndexFunc(proxyFailures, func(kind error) bool { return errors.Is(err, kind) }))
	return wire.ProxyResponseFormat.Append(nil, &wire.ProxyResponse{Failure: uint8(failure), FailureText: err.Error()})
}

func (s proxyService) runRequest(ctx context.Context, from *model.Peer, request *wire.ProxyRequest, response *wire.ProxyResponse) error {
	if request.BypassesLoadLimits {
		ctx = BypassLoadLimits(ctx)
	}
	if request.ReadsHint {
		ctx = ReadHints(ctx)
	}
	if request.AllowsDiskReserve {
		ctx = AllowDiskReserve(ctx)
	}
	// The driver of this service may not be the node's yet, or any more.
	if s.node.driver.Load() != s.driver || s.view.Load() == nil {
		return ErrClosed
	}
	request.Job.Origin.Device = from.Device
	if !s.transport.IsGuest(from.Device) {
		return s.runOperation(ctx, from, request, response)
	}
	return s.runGuestOperation(ctx, from, request, response)
}

func (s proxyService) runOperation(ctx context.Context, from *model.Peer, request *wire.ProxyRequest, response *wire.ProxyResponse) (err error) {
	n, wait := s.node, time.Duration(request.WaitMillis)*time.Millisecond
	switch request.Operation {
	case wire.ProxySubmit:
		response.Answer, err = takeAddress(s.submitForDevice(ctx, from, request, func([]model.BlobRef) error { return nil }))
	case wire.ProxyRead:
		response.Answer, err = takeAddress(n.Get(ctx, request.Job.ID, wait))
	case wire.ProxyDescribe:
		response.Description, err = takeAddress(n.Describe(ctx, request.Job.ID))
	case wire.ProxyFetchOutput:
		err = s.storeOutput(ctx, from, &request.Answer)
	case wire.ProxyListPage:
		response.Page, err = takeAddress(n.ListPage(ctx, request.Filter, request.From))
	case wire.ProxyUpdateCatalog:
		var catalog model.Catalog
		catalog, response.Cause, err = n.UpdateCatalog(ctx, request.Change)
		if hashCatalog(catalog) != request.CatalogDigest {
			response.Catalog = &catalog
		}
	case wire.ProxyQueryMembers:
		response.QueryResult, err = takeAddress(n.QueryMembers(ctx, request.Query))
	case wire.ProxyQueryAttached:
		response.QueryResult = &model.QueryResult{Objections: s.queryPeers(ctx, n.responders.listPeers(), request.Query.Text)}
	case wire.ProxyReadView:
		if !n.GetStatus().HasMajority { // The device first looks for a member with a current view.
			response.Cause = model.CauseNoMajority
		}
		view := s.view.Load()
		response.View = &wire.ProxyView{Epoch: view.Epoch, GroupSize: uint32(view.GroupSize), Members: view.Members, Missing: view.Missing, Policy: view.Policy}
		response.View.Policy.RenewalSecret = ""
	case wire.ProxyRun, wire.ProxyOperationCount:
	}
	return err
}

func takeAddress[Result any](result Result, err error) (*Result, error) { return &result, err }

// submitForDevice first copies the job's blobs, so that no receipt depends on the attached device. It leaves a large input
// there while the device runs the job itself. checkInputs follows each copying, with the inputs that this member then has.
func (s proxyService) submitForDevice(ctx context.Context, from *model.Peer, request *wire.ProxyRequest, checkInputs func([]model.BlobRef) error) (model.Answer, error) {
	job, receivedAt, wait := &request.Job, time.Now(), time.Duration(request.WaitMillis)*time.Millisecond
	parameters := job.Spec.Parameters.Decode()
	switch input := job.Spec.Input; {
	case parameters.Validate() != nil || parameters.Encode() != job.Spec.Parameters || job.Spec.ComputePayloadSize() > model.MaxPayloadSize:
		return model.Answer{}, fmt.Errorf("%w: the job's parameters or payload exceed a limit", ErrTooLarge)
	case input.IsInline() && model.MakeBlobRef(job.Input) != input || !input.IsInline() && job.Input != nil:
		return model.Answer{}, fmt.Errorf("the job's %d bytes of input differ from its reference %s", len(job.Input), input.Digest)
	}
	for _, ref := range job.ListBlobs() {
		defer s.blobs.Pin(ref)()
	}
	s.node.counters.submissions.Add(1)
	if request.Worker.Workers > 0 && !job.Spec.Input.IsInline() && !s.blobs.Has(job.Spec.Input) {
		if err := s.copyPayload(ctx, from, job, parameters.SharedInputs, checkInputs); err != nil {
			return model.Answer{}, err
		}
		answer, err := s.requestAnswer(ctx, 0, func(done func(model.Answer)) func() {
			return s.core.SubmitToOrigin(job, from, request.Worker, wait, done)
		})
		if err != nil || answer.Cause != model.CausePayloadLost {
			return answer, err
		}
	}
	if err := s.copyPayload(ctx, from, job, listInputBlobs(job), checkInputs); err != nil {
		return model.Answer{}, err
	}
	return s.submitJob(ctx, job, wait, receivedAt)
}

// copyPayload copies inputs and the program of job, which it also compiles.
func (s proxyService) copyPayload(ctx context.Context, from *model.Peer, job *model.Job, inputs []model.BlobRef, checkInputs func([]model.BlobRef) error) error {
	if err := s.fetchMissingBlobs(ctx, from, append(slices.Clip(inputs), job.Spec.Program)); err != nil {
		return err
	}
	if err := checkInputs(inputs); err != nil {
		return err
	}
	for _, ref := range job.Spec.Parameters.Decode().SharedInputs {
		s.blobs.MarkReusable(ref)
	}
	_, err := s.findProgram(ctx, job.Spec.Program.Digest)
	if errors.Is(err, ErrUnknownProgram) {
		return fmt.Errorf("%w: %s does not compile", ErrInvalidModule, job.Spec.Program.Digest)
	}
	return err
}

// listInputBlobs returns the shared inputs of job, and then its input unless that is inline.
func listInputBlobs(job *model.Job) []model.BlobRef {
	refs := job.Spec.Parameters.Decode().SharedInputs
	if !job.Spec.Input.IsInline() {
		refs = append(refs, job.Spec.Input)
	}
	return refs
}

// fetchMissingBlobs serves both ends of a call.
func (d *driver) fetchMissingBlobs(ctx context.Context, from *model.Peer, refs []model.BlobRef) error {
	switch refs = slices.DeleteFunc(slices.Clone(refs), d.blobs.Has); {
	case len(refs) == 0:
		return nil
	case !allowsDiskReserve(ctx) && d.disk.getFreeSize() <= 0: // fetchBlobs may use the reserve, which a new job must leave to those under way.
		return fmt.Errorf("%w in %s", ErrDiskFull, d.node.directory.Path)
	}
	results := make(chan error, 1)
	defer d.fetchBlobs(refs, []model.Peer{*from}, blob.Foreground, func(err error) { results <- err })()
	fetchErr, err := waitForResult(ctx, d, results)
	return convertDiskError(cmp.Or(err, fetchErr))
}

// storeOutput keeps an output in the blob store until the call ends.
func (s proxyService) storeOutput(ctx context.Context, to *model.Peer, answer *model.Answer) error {
	if answer.Outcome == nil {
		return fmt.Errorf("%w: the job is not committed", ErrOutputUnavailable)
	}
	output := answer.Outcome.OutputRef
	s.offerBlob(ctx, to, output)
	reader, err := s.node.OpenOutput(ctx, answer)
	if err != nil {
		return err
	}
	defer reader.Close()
	if !s.blobs.Has(output) { // The disk is low, so the output is in memory.
		_, err = s.storeBlob(AllowDiskReserve(ctx), reader, int64(output.Size), int64(output.Size))
	}
	return err
}
