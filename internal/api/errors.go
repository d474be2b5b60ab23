package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/outbox"
	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	retryAfterSeconds = 1
	// maxDiscardSize bounds the unread body that is consumed after an error response.
	maxDiscardSize = 8 * model.MaxPayloadSize
	// maxNamedDevices bounds the device IDs in a message; awaited_devices has them all.
	maxNamedDevices = 7
)

var statusCodes = map[client.Code]int{
	client.CodeInvalidRequest:    http.StatusBadRequest,
	client.CodeInvalidProgram:    http.StatusBadRequest,
	client.CodeUnauthorized:      http.StatusUnauthorized,
	client.CodeForbidden:         http.StatusForbidden,
	client.CodeNotFound:          http.StatusNotFound,
	client.CodeUnknownPath:       http.StatusNotFound,
	client.CodeMethodNotAllowed:  http.StatusMethodNotAllowed,
	client.CodeSpecMismatch:      http.StatusConflict,
	client.CodeVersionMismatch:   http.StatusConflict,
	client.CodeTooLarge:          http.StatusRequestEntityTooLarge,
	client.CodeProgramMissing:    http.StatusUnprocessableEntity,
	client.CodeSharedMissing:     http.StatusUnprocessableEntity,
	client.CodeOverloaded:        http.StatusTooManyRequests,
	client.CodeInternal:          http.StatusInternalServerError,
	client.CodeNotMember:         http.StatusServiceUnavailable,
	client.CodeNoMajority:        http.StatusServiceUnavailable,
	client.CodeShardBlocked:      http.StatusServiceUnavailable,
	client.CodeTimeout:           http.StatusServiceUnavailable,
	client.CodeDiskFull:          http.StatusServiceUnavailable,
	client.CodeOutputUnavailable: http.StatusServiceUnavailable,
	client.CodePayloadLost:       http.StatusServiceUnavailable,
	client.CodeOutboxFull:        http.StatusServiceUnavailable,
	client.CodeShuttingDown:      http.StatusServiceUnavailable,
}

const (
	remedyDiskFull   = "free disk space on this device, or submit through another"
	remedyNoMajority = "restore the network link or start the missing devices"
	remedyLostOutput = "the job is committed; retry when a device that stores its output is reachable, or submit the same job again under the same ID, " +
		"which recomputes the output on a worker with the first one's processor architecture"
	remedyBlockedJobs = "start or reconnect them; jobs in other shards are not affected"
)

// errorMappings translates the errors of the device and the outbox.
var errorMappings = []struct {
	err    error
	code   client.Code
	remedy string
}{
	{node.ErrInvalidJobID, client.CodeInvalidRequest, ""},
	{node.ErrInvalidModule, client.CodeInvalidProgram, ""},
	{node.ErrTooLarge, client.CodeTooLarge, ""},
	{node.ErrUnknownProgram, client.CodeProgramMissing, "upload it with POST /v1/programs and repeat the request"},
	{node.ErrDiskFull, client.CodeDiskFull, remedyDiskFull},
	{syscall.ENOSPC, client.CodeDiskFull, remedyDiskFull},
	{node.ErrOutputUnavailable, client.CodeOutputUnavailable, remedyLostOutput},
	{node.ErrMemberOnly, client.CodeForbidden, "run the command on a member, which `ceres peers` lists"},
	{node.ErrForbidden, client.CodeForbidden, remedyGuestDevice},
	{node.ErrNoProxy, client.CodeNoMajority, "bring it in range of a member; `ceres status` has the details"},
	{node.ErrProxyBusy, client.CodeOverloaded, "wait for the Retry-After interval"},
	{node.ErrProxyFailed, client.CodeTimeout, "repeating the request is safe"},
	{node.ErrClosed, client.CodeShuttingDown, "retry with the same job ID on another node"},
	{membership.ErrAmendmentRefused, client.CodeInvalidRequest, ""},
	{membership.ErrAmendmentTimeout, client.CodeTimeout, ""},
	{outbox.ErrFull, client.CodeOutboxFull, "it drains when the mesh is available"},
	{outbox.ErrSpecMismatch, client.CodeInvalidRequest, ""},
	{outbox.ErrRemoved, client.CodeInvalidRequest, "ask the node's operator before you send it again"},
	{outbox.ErrNotFound, client.CodeNotFound, ""},
	{io.ErrUnexpectedEOF, client.CodeInvalidRequest, "the request body is incomplete"},
	{os.ErrDeadlineExceeded, client.CodeTimeout, "the request body did not arrive in time"},
	{net.ErrClosed, client.CodeTimeout, "the request body stalled"},
	{context.Canceled, client.CodeTimeout, "the client canceled the request or closed its sending side; repeat it, and keep the connection open until the response"},
}

func newError(code client.Code, format string, arguments ...any) *client.Error {
	return &client.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func convertError(err error) *client.Error {
	if response, isResponse := errors.AsType[*client.Error](err); isResponse {
		return response
	}
	if unavailable, isUnavailable := errors.AsType[*sheet.UnavailableError](err); isUnavailable {
		response := explainAnswer(&unavailable.Answer)
		response.Message += ". Repeating the request is safe"
		return response
	}
	for _, mapping := range errorMappings {
		if errors.Is(err, mapping.err) {
			return &client.Error{Code: mapping.code, Message: strings.TrimSuffix(err.Error()+"; "+mapping.remedy, "; ")}
		}
	}
	return &client.Error{Code: client.CodeInternal, Message: err.Error()}
}

// explainUnavailable returns the error for an answer that proves nothing about the job.
func explainUnavailable(answer *model.Answer) *client.Error {
	response := explainAnswer(answer)
	response.Message += ". The job's state is unknown, and retrying with the same ID is safe"
	return response
}

func explainAnswer(answer *model.Answer) *client.Error {
	if reason := answer.RefusalReason; reason != model.RefusalNone {
		return newError(client.CodeOverloaded, "this node is overloaded (%s): %s; wait for the Retry-After interval", reason, reason.GetDescription())
	}
	return explainCause(answer.Cause, answer.AwaitedDevices)
}

func explainCause(cause model.Cause, awaitedDevices []model.DeviceID) *client.Error {
	awaited := formatDeviceIDs(awaitedDevices)
	var response *client.Error
	switch cause {
	case model.CauseOverloaded:
		response = newError(client.CodeOverloaded, "this node or the mesh is overloaded; wait for the Retry-After interval")
	case model.CauseNoSecondWorker:
		response = newError(client.CodeOverloaded, "the job asks for verification, and fewer than two devices run jobs; start a second node with workers, or run `ceres resume` on one")
	case model.CauseNoWorker:
		response = newError(client.CodeOverloaded, "no device accepts jobs at present; run `ceres resume` on a device with workers")
	case model.CauseSlowWorker:
		response = newError(client.CodeTimeout, "the job is still running on a slow device, which may take minutes and saves it only with its outcome")
	case model.CauseMerging:
		response = newError(client.CodeTimeout, "the mesh is merging the jobs of a fork, and cannot tell yet which IDs are in use; retry shortly, and see `ceres status` if this lasts")
	case model.CauseNotMember:
		response = newError(client.CodeNotMember, "this device is not a member of the mesh yet; `ceres doctor` shows why")
	case model.CauseNoMajority:
		response = newError(client.CodeNoMajority, "this device cannot reach a majority of the mesh%s; %s, which `ceres status` names", describeAwaitedDevices(awaited), remedyNoMajority)
	case model.CauseShardBlocked:
		response = newError(client.CodeShardBlocked, "the shard is blocked because the devices that hold its state are unreachable%s; %s", describeAwaitedDevices(awaited), remedyBlockedJobs)
	case model.CauseDiskFull:
		response = newError(client.CodeDiskFull, "%v; %s", node.ErrDiskFull, remedyDiskFull)
	case model.CauseGroupFull:
		response = newError(client.CodeDiskFull, "too many devices of the job's group have no disk space%s; free disk space on them, raise their --disk-budget, or run `ceres leave` on them", describeAwaitedDevices(awaited))
	case model.CausePayloadLost:
		response = newError(client.CodePayloadLost, "the job cannot finish, because its program or input is on no reachable device; "+
			"submit it again with the same ID, program and input")
	default:
		response = newError(client.CodeTimeout, "the shard's group did not answer in time%s", describeAwaitedDevices(awaited))
	}
	response.AwaitedDevices = awaited
	return response
}

func describeAwaitedDevices(devices []string) string {
	switch {
	case len(devices) == 0:
		return ""
	case len(devices) > maxNamedDevices:
		return fmt.Sprintf(" (waiting for devices %s and %d more)", strings.Join(devices[:maxNamedDevices], ", "), len(devices)-maxNamedDevices)
	}
	return " (waiting for devices " + strings.Join(devices, ", ") + ")"
}

// reportError returns the response for err, and counts it. A refusal also closes the stalled connections.
func (s *Server) reportError(request request, err error) (response *client.Error, statusCode int) {
	if errors.Is(err, context.Canceled) && errors.Is(context.Cause(request.Context()), node.ErrClosed) {
		err = node.ErrClosed
	}
	response = explainGuestDevice(convertError(err), request.credential)
	statusCode = statusCodes[response.Code]
	s.metrics.errors.WithLabelValues(string(response.Code)).Inc()
	switch statusCode {
	case http.StatusTooManyRequests:
		s.connections.closeStalledConnections(time.Now())
	case http.StatusInternalServerError:
		s.config.Logger.Error("request failed", "method", request.Method, "path", request.URL.Path, "error", err)
	}
	return response, statusCode
}

func (s *Server) writeError(writer http.ResponseWriter, request request, err error) {
	response, statusCode := s.reportError(request, err)
	if statusCode == http.StatusTooManyRequests {
		writer.Header().Set("Retry-After", strconv.Itoa(retryAfterSeconds))
	}
	if errors.Is(err, os.ErrDeadlineExceeded) { // net/http would parse the rest of the body as the next request
		writer.Header().Set("Connection", "close")
	}
	// Closing a socket with unread data resets it, and a client that is still
	// sending would lose the response. So answer first, then consume the body.
	controller := http.NewResponseController(writer)
	shouldDiscard := request.ContentLength != 0 && request.credential.role != roleAnonymous && controller.EnableFullDuplex() == nil
	if writeJSON(writer, statusCode, client.ErrorResponse{Error: response, Job: response.Job}) == nil && shouldDiscard && controller.Flush() == nil {
		_, _ = io.CopyN(io.Discard, request.Body, maxDiscardSize)
	}
}
