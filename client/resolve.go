package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
)

// ResolveSubmission returns submission with the present digests in place of the names of its program and
// shared inputs, and with the version of a route's closures. Resolve a submission once before you retry it, because a name may later mean other content.
func (c *Client) ResolveSubmission(ctx context.Context, submission Submission) (Submission, error) {
	if submission.Program.Digest == RouteProgram || submission.Program.builtinName == RouteProgram {
		submission.Parameters = submission.SelectClosures()
	}
	parameters, err := c.ResolveParameters(ctx, submission.Parameters)
	if err != nil {
		return submission, convertMissingName(err)
	}
	submission.Parameters = *parameters
	submission.Program, err = c.resolveProgram(ctx, submission.Program)
	return submission, err
}

// resolveForSubmit keeps the name of a built-in program that a full node cannot store, because a committed job needs no module.
func (c *Client) resolveForSubmit(ctx context.Context, submission Submission) (Submission, error) {
	submission, err := c.ResolveSubmission(ctx, submission)
	if errors.Is(err, CodeDiskFull) && submission.Program.Digest == submission.Program.builtinName && submission.Program.builtinName != "" {
		return submission, nil
	}
	return submission, err
}

func (c *Client) resolveProgram(ctx context.Context, program Program) (Program, error) {
	name := program.Digest
	if name == "" || strings.Contains(name, ":") { // The node explains an invalid digest.
		return program, nil
	}
	list, err := requestJSON[BuiltinProgramList](ctx, c, http.MethodGet, "/v1/programs", nil)
	if err != nil {
		return program, err
	}
	if !slices.ContainsFunc(list.Builtin, func(builtin BuiltinProgram) bool { return builtin.Name == name }) {
		return c.resolvePublishedProgram(ctx, name)
	}
	installed, err := c.InstallBuiltinProgram(ctx, name)
	if err != nil {
		program.builtinName = name
		return program, err
	}
	return Program{Digest: installed.Digest, builtinName: name}, nil
}

func (c *Client) resolvePublishedProgram(ctx context.Context, name string) (Program, error) {
	list, err := c.ListShared(ctx, name)
	if err != nil {
		return Program{}, convertMissingName(err)
	}
	if len(list.Files) != 1 || list.Files[0].Kind != SharedProgram {
		return Program{}, &Error{Code: CodeInvalidProgram, Message: fmt.Sprintf("%q is published as an input, not as a program", name), StatusCode: http.StatusBadRequest}
	}
	return Program{Digest: list.Files[0].Digest, isPublished: true}, nil
}

// convertMissingName returns the error that a submission gets for a name that is not published.
func convertMissingName(err error) error {
	if errors.Is(err, CodeNotFound) {
		return &Error{Code: CodeSharedMissing, Message: err.Error(), StatusCode: http.StatusUnprocessableEntity}
	}
	return err
}

func (p *Program) canBeInstalled() bool {
	return p.Module != nil || p.LoadModule != nil || p.builtinName != "" || p.isPublished
}

// installProgram stores a program that canBeInstalled on the node.
func (c *Client) installProgram(ctx context.Context, program Program) (err error) {
	if program.builtinName != "" {
		_, err = c.InstallBuiltinProgram(ctx, program.builtinName)
		return err
	}
	if program.isPublished {
		program.Module, err = c.ReadShared(ctx, program.Digest)
	} else if program.LoadModule != nil {
		program.Module, err = program.LoadModule()
	}
	if err == nil {
		_, err = c.UploadProgram(ctx, program.Module)
	}
	return convertMissingName(err)
}
