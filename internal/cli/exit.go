package cli

import (
	"errors"
	"fmt"

	"cepheid.example/ceres/client"
)

// Exit codes. They are part of the public interface: see docs/cli.md.
const (
	exitSuccess       = 0
	exitFailure       = 1
	exitUsage         = 2
	exitJobFailed     = 3
	exitLimitExceeded = 4
	exitNotFound      = 5
	exitUnavailable   = 6
	exitSpecMismatch  = 7
	exitPending       = 8
	exitQueued        = 9
	exitSilentSites   = 10
	exitInterrupted   = 130
)

// exitError is an error with a chosen exit code.
type exitError struct {
	exitCode int
	message  string
}

func (e *exitError) Error() string { return e.message }

func newExitError(exitCode int, format string, arguments ...any) error {
	return &exitError{exitCode: exitCode, message: fmt.Sprintf(format, arguments...)}
}

func newUsageError(format string, arguments ...any) error {
	return newExitError(exitUsage, format, arguments...)
}

func chooseExitCode(err error) int {
	if chosen, isChosen := errors.AsType[*exitError](err); isChosen {
		return chosen.exitCode
	}
	if client.IsRetryable(err) {
		return exitUnavailable
	}
	code, _ := errors.AsType[client.Code](err)
	switch code {
	case client.CodeNotFound, client.CodeSharedMissing:
		return exitNotFound
	case client.CodeSpecMismatch, client.CodeVersionMismatch:
		return exitSpecMismatch
	case client.CodeInvalidRequest, client.CodeInvalidProgram, client.CodeTooLarge, client.CodeUnauthorized, client.CodeForbidden:
		return exitUsage
	}
	return exitFailure
}

// describeError returns err in the form of the API's errors, for --json.
func describeError(err error) *client.Error {
	if response, isResponse := errors.AsType[*client.Error](err); isResponse {
		return response
	}
	code := client.Code("failure")
	switch chooseExitCode(err) {
	case exitUsage:
		code = "usage"
	case exitUnavailable:
		code = "unavailable"
	}
	return &client.Error{Code: code, Message: err.Error()}
}
