package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"cepheid.example/ceres/client"
)

const (
	// meshRequestTimeout bounds one request, including a transfer of 8 MiB that has a slow link to itself.
	meshRequestTimeout = 4 * time.Minute
	// pollDuration is the wait parameter of each request for an outcome.
	pollDuration = 10 * time.Second
	// remoteStatusTimeout allows for a link that the command's own uploads fill.
	remoteStatusTimeout = 30 * time.Second
	// majorityCheckInterval separates the status requests of watchNode.
	majorityCheckInterval = time.Second
	// diskFullTimeout ends the retries of a request that a full disk refuses. A device drops its caches within that time.
	diskFullTimeout = 2500 * time.Millisecond
)

// errSilentNode is the remedy in the error for a node that does not answer status requests.
var errSilentNode = errors.New("check that `ceres node` is running and not suspended")

// session is a connection to a node that has answered once.
type session struct {
	flags  *meshFlags
	status *client.Status
	client atomic.Pointer[client.Client]
	// transferCount is the number of uploads or downloads that the command runs at once, if that is above 1.
	transferCount int
}

// openSession fails at once if the node is down, so that only the mesh's faults are retried.
func (f *meshFlags) openSession(ctx context.Context) (*session, error) {
	s := &session{flags: f}
	var err error
	s.status, err = callNode(ctx, &f.clientFlags, func(nodeClient *client.Client, ctx context.Context) (*client.Status, error) {
		s.client.Store(nodeClient)
		return nodeClient.GetStatus(ctx)
	})
	return s, err
}

// getRetryTimeout returns how long a command waits for a majority. One that can queue its request gives up early.
func (f *meshFlags) getRetryTimeout(canQueue bool) time.Duration {
	if canQueue {
		return min(f.Timeout, queueRetryTimeout)
	}
	return f.Timeout
}

// openSessionWithoutRetries is openSession for a command that has no --timeout.
func (f *clientFlags) openSessionWithoutRetries(ctx context.Context) (*session, error) {
	return (&meshFlags{clientFlags: *f}).openSession(ctx)
}

// callMesh repeats request while the mesh is unavailable, starting no attempt after timeout.
// From then on, a node that does not answer status requests also ends the attempt in progress.
func callMesh[T any](ctx context.Context, s *session, timeout time.Duration, request func(context.Context, *client.Client) (T, error)) (T, error) {
	return callWatchedNode(ctx, s, timeout, false, func(ctx context.Context) (T, error) { return retryRequest(ctx, s, timeout, request) })
}

func retryRequest[T any](ctx context.Context, s *session, timeout time.Duration, request func(context.Context, *client.Client) (T, error)) (T, error) {
	retryContext, cancelRetries := context.WithTimeout(ctx, timeout)
	defer cancelRetries()
	startTime := time.Now()
	return client.Retry(retryContext, func() (T, error) {
		ctx, cancel := context.WithTimeout(ctx, s.getRequestTimeout())
		defer cancel()
		value, err := request(ctx, s.client.Load())
		if errors.Is(err, client.CodeDiskFull) && time.Since(startTime) >= diskFullTimeout {
			cancelRetries()
		}
		return value, err
	})
}

// getRequestTimeout allows for the command's other transfers, which share the link to a remote node.
func (s *session) getRequestTimeout() time.Duration {
	if s.flags.API == "" {
		return meshRequestTimeout
	}
	return meshRequestTimeout * time.Duration(max(1, s.transferCount))
}

// callMajority is callMesh for a request that the node holds while it has no
// majority. After timeout, that condition also ends the attempt in progress;
// a slow transfer in a healthy mesh continues.
func callMajority[T any](ctx context.Context, s *session, timeout time.Duration, request func(context.Context, *client.Client) (*T, error)) (*T, error) {
	return callWatchedNode(ctx, s, timeout, true, func(ctx context.Context) (*T, error) { return retryRequest(ctx, s, timeout, request) })
}

func callWatchedNode[T any](ctx context.Context, s *session, timeout time.Duration, needsMajority bool, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(s.watchNode(ctx, timeout, needsMajority)) }()
	value, err := call(ctx)
	if cause := context.Cause(ctx); client.IsRetryable(err) && client.IsRetryable(cause) {
		return value, cause
	}
	return value, err
}

// watchNode returns, after timeout at the earliest, why the node cannot complete a request.
func (s *session) watchNode(ctx context.Context, timeout time.Duration, needsMajority bool) error {
	statusTimeout := localRequestTimeout
	if s.flags.API != "" {
		statusTimeout = remoteStatusTimeout
	}
	for delay := max(timeout, majorityCheckInterval); ; delay = majorityCheckInterval {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(delay):
		}
		statusContext, cancel := context.WithTimeout(ctx, statusTimeout)
		status, err := s.client.Load().GetStatus(statusContext)
		cancel()
		switch {
		case errors.Is(err, context.DeadlineExceeded):
			return fmt.Errorf("%w; %w", err, errSilentNode)
		case err == nil && needsMajority && !status.HasMajority && len(status.Problems) > 0:
			return makeNoMajorityError(status)
		}
	}
}

func makeNoMajorityError(status *client.Status) *client.Error {
	code, problem := client.CodeNoMajority, status.Problems[0]
	if !status.Member {
		code = client.CodeNotMember
	}
	return &client.Error{Code: code, Message: problem.Cause + "; " + problem.Remedy, AwaitedDevices: status.AwaitedDevices, StatusCode: http.StatusServiceUnavailable}
}

func (s *session) getJob(ctx context.Context, id string, wait time.Duration) (*client.Job, error) {
	return callMajority(ctx, s, s.flags.Timeout+wait, func(ctx context.Context, nodeClient *client.Client) (*client.Job, error) {
		return nodeClient.GetJob(ctx, id, wait)
	})
}

// submitJob also accepts a job with the same input and an earlier release of the built-in program builtinName.
func (s *session) submitJob(ctx context.Context, submission client.Submission, builtinName string, timeout time.Duration) (*client.Job, error) {
	job, err := callMajority(ctx, s, timeout, func(ctx context.Context, nodeClient *client.Client) (*client.Job, error) {
		return nodeClient.Submit(ctx, submission)
	})
	mismatch, isResponse := errors.AsType[*client.Error](err)
	if !isResponse || mismatch.Job == nil || !isBuiltinJob(mismatch.Job, builtinName, submission.Input) {
		return job, err
	}
	existing := mismatch.Job.Spec.GetParameters()
	if _, hasVersion := existing.Environment[client.ClosuresVariable]; builtinName == client.RouteProgram && !hasVersion {
		existing = existing.WithClosures(client.ClosuresNone) // Earlier releases had no closures.
	}
	if submission.EqualsParameters(existing) {
		return s.getJob(ctx, submission.ID, submission.Wait)
	}
	return job, err
}

func (s *session) readOutput(ctx context.Context, job *client.Job) ([]byte, error) {
	return callMesh(ctx, s, s.flags.Timeout, func(ctx context.Context, nodeClient *client.Client) ([]byte, error) {
		return nodeClient.ReadOutput(ctx, job)
	})
}

// waitForOutcome polls a saved job for as long as the mesh confirms that it is pending.
func (s *session) waitForOutcome(ctx context.Context, console *Console, job *client.Job) (*client.Job, error) {
	for job.State != client.StateCommitted {
		console.printNotice("job %q is saved; waiting for its outcome", job.ID)
		var err error
		job, err = s.getJob(ctx, job.ID, pollDuration)
		if err != nil {
			return nil, err
		}
	}
	return job, nil
}
