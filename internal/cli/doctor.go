package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/programs"
)

type doctorCommand struct{ clientFlags }

func (*doctorCommand) Help() string {
	return `Checks the data directory, the sandbox, the node and a read through the mesh, and reports root causes only. It changes nothing. Exits 6 if it finds an error.

Example:

	ceres doctor`
}

type doctorReport struct {
	Passed   []string         `json:"passed"`
	Problems []client.Problem `json:"problems"`
}

func (r *doctorReport) addError(code, remedy, causeFormat string, arguments ...any) {
	r.Problems = append(r.Problems, client.Problem{Code: code, Severity: client.SeverityError, Cause: fmt.Sprintf(causeFormat, arguments...), Remedy: remedy})
}

func (r *doctorReport) hasError() bool {
	return slices.ContainsFunc(r.Problems, func(problem client.Problem) bool { return problem.Severity == client.SeverityError })
}

func (r *doctorReport) printText(console *Console) error {
	for _, description := range r.Passed {
		if _, err := fmt.Fprintln(console.Stdout, "ok:", escapeLine(description)); err != nil {
			return err
		}
	}
	return printProblems(console, r.Problems)
}

func (c *doctorCommand) Run(ctx context.Context, console *Console) error {
	report := &doctorReport{Passed: []string{}, Problems: []client.Problem{}}
	isLocal := c.API == ""
	if (!isLocal || c.checkDataDirectory(report)) && c.checkNode(ctx, report) {
		c.checkMeshRead(ctx, report)
	}
	if isLocal {
		checkSandbox(ctx, report)
	}
	var err error
	if c.JSON {
		err = console.PrintJSON(report)
	} else {
		err = report.printText(console)
	}
	if report.hasError() {
		return newExitError(exitUnavailable, "this device is not healthy")
	}
	return err
}

// checkDataDirectory reports whether a node can run on the directory.
func (c *doctorCommand) checkDataDirectory(report *doctorReport) bool {
	_, err := identity.LoadDevice(filepath.Join(c.DataDirectory, identity.DeviceFileName))
	_, storeErr := os.Stat(filepath.Join(c.DataDirectory, node.StorePath))
	switch {
	case storeErr == nil && (errors.Is(err, os.ErrNotExist) || errors.Is(err, identity.ErrCorruptFile)):
		report.addError("damaged_device", "restart the node, which restores the key from its store", "%v", err)
	case errors.Is(err, os.ErrNotExist):
		report.addError("no_device", "join a mesh with `ceres node --invite-file FILE`, create one with `ceres init`, or select another --data-dir",
			"data directory %s holds no device", c.DataDirectory)
	case errors.Is(err, os.ErrPermission):
		report.addError("no_permission", "run this command as the user that runs the node", "%v", err)
	case err != nil:
		report.addError("damaged_device", "keep this data directory, and join again with an empty one and the invite", "%v", err)
	default:
		report.Passed = append(report.Passed, "data directory "+c.DataDirectory+" holds a device")
	}
	for _, name := range []string{identity.DeviceFileName, identity.AdministratorFileName, client.TokenFileName} {
		path := filepath.Join(c.DataDirectory, name)
		if info, err := os.Stat(path); err == nil && runtime.GOOS != "windows" && info.Mode().Perm()&0o077 != 0 {
			report.Problems = append(report.Problems, client.Problem{
				Code: "exposed_secret", Severity: client.SeverityWarning,
				Cause: fmt.Sprintf("secret %s has mode %04o", path, info.Mode().Perm()), Remedy: "set its mode to 0600",
			})
		}
	}
	return err == nil
}

// checkNode reports whether the node answers and knows of no error.
func (c *doctorCommand) checkNode(ctx context.Context, report *doctorReport) bool {
	status, err := callNode(ctx, &c.clientFlags, (*client.Client).GetStatus)
	switch {
	case errors.Is(err, client.CodeUnauthorized) || chooseExitCode(err) == exitUsage:
		report.addError("wrong_token", "use the token in that node's api-token file; restart the node if the file has changed", "%v", err)
	case err != nil:
		report.addError("node_unreachable", "start `ceres node`; if it exits, its last log line names the cause", "%v", err)
	default:
		report.Passed = append(report.Passed, fmt.Sprintf("node %s answers", status.DeviceID))
		report.Problems = slices.Concat(report.Problems, status.Problems, listFaultyCommits(ctx, &c.clientFlags, status))
	}
	return !report.hasError()
}

// checkMeshRead reads an unused ID. "Not found" takes a group majority and a
// barrier (J7), so it exercises the path of a write without storing anything.
func (c *doctorCommand) checkMeshRead(ctx context.Context, report *doctorReport) {
	start := time.Now()
	_, err := callNode(ctx, &c.clientFlags, func(nodeClient *client.Client, ctx context.Context) (*client.Job, error) {
		return nodeClient.GetJob(ctx, client.GenerateJobID(), 0)
	})
	if errors.Is(err, client.CodeNotFound) {
		report.Passed = append(report.Passed, fmt.Sprintf("a majority of the mesh confirmed a read in %v", time.Since(start).Round(time.Millisecond)))
		return
	}
	// The unanswered read has made the node probe its peers, so it may know the cause by now.
	status, statusErr := callNode(ctx, &c.clientFlags, (*client.Client).GetStatus)
	if statusErr == nil {
		for _, problem := range status.Problems {
			if !slices.ContainsFunc(report.Problems, func(known client.Problem) bool { return known.Code == problem.Code }) {
				report.Problems = append(report.Problems, problem)
			}
		}
	}
	if !report.hasError() {
		report.addError("read_failed", "repeat the check in a few seconds; if it persists, check packet loss to the other members", "a test read failed: %v", err)
	}
}

func checkSandbox(ctx context.Context, report *doctorReport) {
	const remedy = "check that this executable may start itself and map executable memory, and that the temporary directory is writable; otherwise use --workers 0"
	input := []byte("ceres doctor")
	module, err := programs.Load("checksum")
	if err != nil {
		report.addError("sandbox_failed", "reinstall the executable", "%v", err)
		return
	}
	result, err := runLocally(ctx, module, input, "")
	switch {
	case err != nil:
		report.addError("sandbox_failed", remedy, "the sandbox cannot run a job: %v", err)
	case !bytes.Equal(result.Output, programs.ComputeChecksumOutput(input)):
		report.addError("sandbox_failed", remedy, "the sandbox returned the wrong output %q for a test job", result.Output)
	default:
		report.Passed = append(report.Passed, "the sandbox runs a test job correctly, confined by "+result.confinement.String())
	}
}
