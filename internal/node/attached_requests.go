package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"cepheid.example/ceres/internal/node/blob"
	"cepheid.example/ceres/internal/node/proxy"
	"cepheid.example/ceres/internal/node/transport"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// proxyFailures numbers the errors that keep their identity between a proxy and its device. The first stands for any other.
var proxyFailures = []error{nil, proxy.ErrUnfit, ErrInvalidJobID, ErrInvalidModule, ErrTooLarge, ErrOutputUnavailable, ErrDiskFull, ErrForbidden}

// proxyError is an error that a proxy has reported.
type proxyError struct {
	kind error
	text string
}

func (e *proxyError) Error() string {
	return "at the member that this device is attached to: " + e.text
}

func (e *proxyError) Unwrap() []error {
	if errors.Is(e.kind, ErrDiskFull) {
		return []error{e.kind, proxy.ErrUnfit}
	}
	return []error{e.kind}
}

// getResponseCause returns the reason for which the mesh has not answered, if any.
func getResponseCause(response *wire.ProxyResponse) model.Cause {
	switch {
	case response.Answer != nil:
		return response.Answer.Cause
	case response.Page != nil:
		return response.Page.Cause
	}
	return response.Cause
}

// forward returns the proxy's response to request, after it has tried another member for a refusal that is the proxy's own.
// The wait of a repeated request ends when that of the first would have. finish may be nil; it runs while the proxy keeps the call's blobs.
func (a *attachment) forward(ctx context.Context, request wire.ProxyRequest, wait time.Duration, finish func(context.Context, []model.Peer) error) (*wire.ProxyResponse, error) {
	request.BypassesLoadLimits, request.AllowsDiskReserve = IsBypassingLoadLimits(ctx), allowsDiskReserve(ctx)
	request.ReadsHint = readsHints(ctx)
	if size := request.Change.CountItems(); size > 0 && len(wire.ProxyRequestFormat.Append(nil, &request)) >= transport.MaxMessageSize/2 {
		return nil, fmt.Errorf("%w: a change of %d names needs a member", ErrTooLarge, size)
	}
	defer time.AfterFunc(slowCallTime, a.slowCalls.notify).Stop()
	deadline := time.Now().Add(wait)
	callContext, cancel := a.bindContext(ctx)
	defer cancel()
	var response *wire.ProxyResponse
	err := a.client.Call(callContext, func() []byte {
		response, request.WaitMillis = nil, uint32(min(max(time.Until(deadline).Milliseconds(), 0), math.MaxUint32))
		return wire.ProxyRequestFormat.Append(nil, &request)
	}, func(ctx context.Context, member *model.Peer, encoded []byte) error {
		decoded, err := a.decodeResponse(ctx, member, encoded)
		if err != nil {
			return err
		}
		if proxy.IsUnfit(getResponseCause(decoded)) {
			err = proxy.ErrUnfit
		} else if finish != nil {
			if err := finish(ctx, []model.Peer{*member}); err != nil {
				return err
			}
		}
		response = decoded
		return err
	})
	switch {
	case response != nil && (err == nil || errors.Is(err, proxy.ErrUnfit)):
		return response, nil
	case a.context.Err() != nil:
		return nil, ErrClosed
	}
	return nil, err
}

func (a *attachment) decodeResponse(ctx context.Context, member *model.Peer, encoded []byte) (*wire.ProxyResponse, error) {
	response, err := wire.ProxyResponseFormat.Decode(encoded)
	if err == nil && response.Blob != nil {
		if encoded, err = a.receiveBlob(ctx, *response.Blob, member); err == nil {
			response, err = wire.ProxyResponseFormat.Decode(encoded)
		}
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", proxy.ErrUnfit, err)
	case response.Failure == 0:
		return response, nil
	case int(response.Failure) >= len(proxyFailures):
		response.Failure = 1
	}
	return nil, &proxyError{proxyFailures[response.Failure], response.FailureText}
}

// receiveBlob needs no disk space.
func (a *attachment) receiveBlob(ctx context.Context, ref model.BlobRef, member *model.Peer) ([]byte, error) {
	var content []byte
	results := make(chan error, 1)
	defer a.exchange.Receive(ref, []model.Peer{*member}, func(received []byte, err error) {
		content = received
		results <- err
	})()
	receiveErr, err := waitForResult(ctx, a.driver, results)
	if err = cmp.Or(err, receiveErr); err != nil {
		return nil, err
	}
	return content, nil
}

// convertToCause returns the cause that a member would give in place of err, or else err.
func convertToCause(err error) (model.Cause, error) {
	switch {
	case errors.Is(err, proxy.ErrBusy):
		return model.CauseOverloaded, nil
	case errors.Is(err, proxy.ErrNoProxy):
		return model.CauseNoMajority, nil
	case errors.Is(err, proxy.ErrUnfit) && !errors.Is(err, ErrDiskFull):
		return model.CauseTimeout, nil
	}
	return model.CauseNone, err
}

var errIncompleteResponse = errors.New("the response of the member that this device is attached to lacks the result")

// requestAnswer makes a submission or a read. The caller has pinned the job's blobs, which the proxy fetches from this device.
func (a *attachment) requestAnswer(ctx context.Context, operation wire.ProxyOperation, job *model.Job, wait time.Duration) (model.Answer, error) {
	request := wire.ProxyRequest{Operation: operation, Job: *job}
	if operation == wire.ProxySubmit {
		var release func()
		request.Worker, release = a.claimOwnRun(ctx, job)
		defer release()
	}
	if operation == wire.ProxySubmit && a.isGuest.Load() {
		var err error
		if request.Proofs, err = a.provePossession(a.device.ID, listInputBlobs(job)); err != nil {
			return model.Answer{}, err
		}
	}
	response, err := a.forward(ctx, request, wait, nil)
	if err != nil {
		cause, err := convertToCause(err)
		if cause == model.CauseOverloaded {
			return model.MakeRefusal(model.RefusalMemoryLimit), nil
		}
		return model.Answer{State: model.StateUnavailable, Cause: cause}, err
	}
	answer, err := getResult(response.Answer)
	answer.JobID = job.ID
	return answer, err
}

func getResult[Result any](field *Result) (result Result, err error) {
	if field == nil {
		return result, errIncompleteResponse
	}
	return *field, nil
}

func (a *attachment) listPage(ctx context.Context, filter model.ListFilter, from model.JobKey) (model.ListPage, error) {
	response, err := a.forward(ctx, wire.ProxyRequest{Operation: wire.ProxyListPage, Filter: filter, From: from}, 0, nil)
	if err != nil {
		cause, err := convertToCause(err)
		return model.ListPage{Cause: cause}, err
	}
	return getResult(response.Page)
}

func (a *attachment) describeJob(ctx context.Context, id string) (model.JobDescription, error) {
	response, err := a.forward(ctx, wire.ProxyRequest{Operation: wire.ProxyDescribe, Job: model.Job{ID: id}}, 0, nil)
	if err != nil {
		return model.JobDescription{}, err
	}
	return getResult(response.Description)
}

func (a *attachment) queryMembers(ctx context.Context, query model.Query) (model.QueryResult, error) {
	response, err := a.forward(ctx, wire.ProxyRequest{Operation: wire.ProxyQueryMembers, Query: query}, 0, nil)
	if err != nil {
		return model.QueryResult{}, err
	}
	return getResult(response.QueryResult)
}

func hashCatalog(catalog model.Catalog) model.Digest {
	return sha256.Sum256(wire.CatalogFormat.Append(nil, &catalog))
}

func (a *attachment) getCatalog() model.Catalog { return *cmp.Or(a.catalog.Load(), new(model.Catalog)) }

func (a *attachment) updateCatalog(ctx context.Context, change model.CatalogChange) (model.Catalog, model.Cause, error) {
	known := a.getCatalog()
	response, err := a.forward(ctx, wire.ProxyRequest{Operation: wire.ProxyUpdateCatalog, Change: change, CatalogDigest: hashCatalog(known)}, 0, nil)
	switch {
	case err != nil:
		cause, err := convertToCause(err)
		return nil, cause, err
	case response.Cause != model.CauseNone:
		return nil, response.Cause, nil
	case response.Catalog == nil:
		return known, model.CauseNone, nil
	}
	a.catalog.Store(response.Catalog)
	return *response.Catalog, model.CauseNone, nil
}

// openOutput has the proxy fetch the output from its holders, and then fetches it from the proxy.
func (a *attachment) openOutput(ctx context.Context, answer *model.Answer) (io.ReadCloser, error) {
	output := answer.Outcome.OutputRef
	request := wire.ProxyRequest{Operation: wire.ProxyFetchOutput, Job: model.Job{ID: answer.JobID}, Answer: model.Answer{
		State: model.StateCommitted, Outcome: &model.Outcome{OutputRef: output}, Holders: answer.Holders, Shard: answer.Shard,
	}}
	reader := io.NopCloser(bytes.NewReader(nil))
	_, err := a.forward(ctx, request, 0, func(ctx context.Context, sources []model.Peer) error {
		fetched, err := a.fetchOutput(ctx, output, sources)
		if err == nil {
			_, reader = reader.Close(), fetched // that of an attempt whose proxy fell silent at the end
		} else if errors.Is(err, blob.ErrUnavailable) {
			return fmt.Errorf("%w: %w", proxy.ErrUnfit, err)
		}
		return err
	})
	if err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	return reader, nil
}

func (a *attachment) readView(ctx context.Context) (View, error) {
	response, err := a.forward(ctx, wire.ProxyRequest{Operation: wire.ProxyReadView}, 0, nil)
	if err != nil {
		return View{}, err
	}
	view, err := getResult(response.View)
	return View{Epoch: view.Epoch, GroupSize: int(view.GroupSize), Members: view.Members, Policy: view.Policy, Missing: view.Missing.Devices}, err
}

// ReadView is GetView for a caller that needs the members. An attached device asks its proxy, and keeps no copy.
func (n *Node) ReadView(ctx context.Context) (View, error) {
	if a := n.driver.Load().attachment; a != nil {
		return a.readView(ctx)
	}
	return n.GetView(), nil
}
