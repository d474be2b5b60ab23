package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"
)

// Code is the machine-readable cause of an [Error]. A Code is itself an error,
// so errors.Is(err, client.CodeNotFound) tests for one.
//
//nolint:errname // An enumeration first, like syscall.Errno.
type Code string

func (c Code) Error() string { return string(c) }

// The values of Code, with their HTTP status.
//
//nolint:errname // See Code.
const (
	CodeInvalidRequest    Code = "invalid_request"    // 400
	CodeInvalidProgram    Code = "invalid_program"    // 400
	CodeUnauthorized      Code = "unauthorized"       // 401
	CodeForbidden         Code = "forbidden"          // 403
	CodeNotFound          Code = "not_found"          // 404: the job was never saved
	CodeUnknownPath       Code = "unknown_path"       // 404
	CodeMethodNotAllowed  Code = "method_not_allowed" // 405
	CodeSpecMismatch      Code = "spec_mismatch"      // 409: see Error.Job
	CodeVersionMismatch   Code = "version_mismatch"   // 409: the name has a version that the publisher has not seen
	CodeTooLarge          Code = "too_large"          // 413
	CodeProgramMissing    Code = "program_missing"    // 422
	CodeSharedMissing     Code = "shared_missing"     // 422: nothing is published under a name or digest
	CodeOverloaded        Code = "overloaded"         // 429
	CodeInternal          Code = "internal"           // 500
	CodeNotMember         Code = "not_member"         // 503
	CodeNoMajority        Code = "no_majority"        // 503
	CodeShardBlocked      Code = "shard_blocked"      // 503
	CodeTimeout           Code = "timeout"            // 503
	CodeDiskFull          Code = "disk_full"          // 503
	CodeOutputUnavailable Code = "output_unavailable" // 503: committed, but no holder of the output answers
	CodePayloadLost       Code = "payload_lost"       // 503: not committed, and no reachable device has a blob that the job needs
	CodeOutboxFull        Code = "outbox_full"        // 503
	CodeShuttingDown      Code = "shutting_down"      // 503
)

// ErrPending is returned for the output of a job that is saved but not committed.
var ErrPending = errors.New("job is saved and not yet committed")

// Error is an error response from the node.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	// AwaitedDevices must return before the request can succeed.
	AwaitedDevices []string `json:"awaited_devices,omitempty"`

	StatusCode int           `json:"-"`
	RetryAfter time.Duration `json:"-"`
	// Job is the job that owns the ID, for CodeSpecMismatch.
	Job *Job `json:"-"`
}

func (e *Error) Error() string { return e.Message }

// Unwrap returns the error's Code.
func (e *Error) Unwrap() error { return e.Code }

// ErrorResponse is the body of every error response. Job is set for CodeSpecMismatch.
type ErrorResponse struct {
	Error *Error `json:"error"`
	*Job
}

// ConnectionError reports that no complete response arrived. The node may have
// acted on the request.
type ConnectionError struct{ Err error }

func (e *ConnectionError) Error() string { return "no response from the node: " + e.Err.Error() }

func (e *ConnectionError) Unwrap() error { return e.Err }

// IsRetryable reports whether err leaves the job's state unknown, so that the
// same request may succeed later or on another node.
func IsRetryable(err error) bool {
	if response, isResponse := errors.AsType[*Error](err); isResponse {
		// A proxy answers 502 or 504 if its node does not.
		return slices.Contains([]int{http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout}, response.StatusCode)
	}
	_, isConnectionError := errors.AsType[*ConnectionError](err)
	return isConnectionError
}

func decodeError(baseURL string, response *http.Response, content []byte) *Error {
	var body ErrorResponse
	if json.Unmarshal(content, &body) != nil || body.Error == nil {
		body.Error = &Error{
			Code:    CodeInternal,
			Message: fmt.Sprintf("%s answered HTTP %d without a Ceres error body", baseURL, response.StatusCode),
		}
	}
	body.Error.StatusCode = response.StatusCode
	body.Error.Job = body.Job
	if seconds, err := strconv.Atoi(response.Header.Get("Retry-After")); err == nil {
		body.Error.RetryAfter = time.Duration(seconds) * time.Second
	}
	return body.Error
}
