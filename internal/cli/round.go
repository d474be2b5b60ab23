package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/roadmap/round"
)

type roundCommand struct {
	Stops     string   `arg:"" help:"Up to 50 stops: CSV with the columns name, latitude and longitude, or named points in GeoJSON or KML; - is stdin."`
	Depot     string   `required:"" placeholder:"NAME|POSITION" help:"Where the round starts and ends: the name of one more stop in the file, or LATITUDE,LONGITUDE."`
	Output    string   `short:"o" default:"round.gpx" placeholder:"FILE" help:"The GPX file to write. Default: ${default}."`
	Profile   string   `enum:"truck,car,foot" default:"truck" placeholder:"NAME" help:"truck, car or foot. Default: ${default}."`
	MaxOffset int      `default:"250" placeholder:"METRES" help:"How far a stop may be from its road, up to 1000. Default: ${default}."`
	Shared    []string `sep:"none" default:"roads" placeholder:"NAME" help:"The published roads; repeatable. Default: ${default}."`
	closuresFlag
	meshFlags
}

func (*roundCommand) Help() string {
	return `Prints the order of the stops. The exit code is 10 if some are unreachable; the round then has the others.

Examples:

	ceres map round camps.csv --depot -19.61,34.74
	ceres map round sites.kml --depot "Main warehouse" --profile car -o monday.gpx`
}

func (c *roundCommand) readStops(ctx context.Context, console *Console) (depot round.Stop, stops []round.Stop, err error) {
	content, err := readInput(ctx, console, c.Stops, client.Program{})
	if err != nil {
		return depot, nil, err
	}
	stops, err = round.ParseStops(content)
	if err != nil {
		return depot, nil, newUsageError("%s: %v", c.Stops, err)
	}
	if index := round.FindStop(stops, c.Depot); index >= 0 {
		depot = stops[index]
		stops = slices.Delete(stops, index, index+1)
	} else if depot, err = round.ParsePosition("Depot", c.Depot); err != nil {
		return depot, nil, newUsageError("--depot is %q; expected the name of a stop in %s, or LATITUDE,LONGITUDE in decimal degrees", c.Depot, c.Stops)
	}
	if len(stops) == 0 || len(stops) > round.MaxStopCount {
		return depot, nil, newUsageError("%s has %d stops beside the depot; expected 1 to %d", c.Stops, len(stops),
			round.MaxStopCount)
	}
	return depot, stops, nil
}

// prepareJobs pins the roads and the closures, so that all jobs of the round use the same versions.
func (c *roundCommand) prepareJobs(ctx context.Context, console *Console) (round.RunJob, error) {
	module, err := programs.Load(client.RouteProgram)
	if err != nil {
		return nil, err
	}
	program := client.NewProgram(module)
	parameters, err := c.selectClosures(program, client.Parameters{SharedInputs: c.Shared})
	if err != nil {
		return nil, err
	}
	session, err := c.openSession(ctx)
	if err != nil {
		return nil, err
	}
	parameters, err = session.resolveInputs(ctx, console, parameters, c.Timeout)
	return func(ctx context.Context, arguments []string) ([]byte, error) {
		submission := client.Submission{Program: program, Parameters: parameters, Wait: pollDuration}
		submission.Arguments = slices.Concat(arguments, []string{"--profile=" + c.Profile, "--max-offset=" + strconv.Itoa(c.MaxOffset)})
		submission.ID = submission.DeriveJobID(program.Digest, nil)
		job, err := session.submitJob(ctx, submission, client.RouteProgram, c.Timeout)
		if err == nil {
			job, err = session.waitForOutcome(ctx, console, job)
		}
		if err != nil {
			return nil, err
		}
		if err = checkOutcome(job.Outcome); err != nil {
			return nil, fmt.Errorf("job %q: %w\n%s", job.ID, err, strings.TrimSpace(job.Outcome.Stderr))
		}
		return session.readOutput(ctx, job)
	}, err
}

func (c *roundCommand) Run(ctx context.Context, console *Console) error {
	depot, stops, err := c.readStops(ctx, console)
	if err != nil {
		return err
	}
	runJob, err := c.prepareJobs(ctx, console)
	if err != nil {
		return err
	}
	result, err := round.Plan(ctx, depot, stops, runJob)
	if errors.Is(err, round.ErrDepot) {
		return newExitError(exitJobFailed, "%v", err)
	} else if err != nil {
		return err
	}
	content, err := result.FormatGPX()
	if err == nil {
		err = os.WriteFile(c.Output, content, 0o666)
	}
	if err == nil {
		err = c.printRound(console, result)
	}
	if err == nil && len(result.Unreachable) > 0 {
		return newExitError(exitSilentSites, "%d of %d stops are unreachable, and %s omits them", len(result.Unreachable),
			len(stops), c.Output)
	}
	return err
}

func (c *roundCommand) printRound(console *Console, result *round.Round) error {
	if c.JSON {
		return console.PrintJSON(result)
	}
	rows, total := [][]string{{"ORDER", "STOP", "POSITION", "KM", "TOTAL"}}, 0.0
	for index, visit := range result.Visits {
		total += visit.Distance
		rows = append(rows, []string{
			strconv.Itoa(index), visit.Name, visit.FormatPosition(), fmt.Sprintf("%.1f", visit.Distance/1000),
			fmt.Sprintf("%.1f", total/1000),
		})
	}
	for _, stop := range result.Unreachable {
		rows = append(rows, []string{"-", stop.Name, stop.FormatPosition(), "-", "unreachable: " + stop.Reason})
	}
	if result.RoadNotes != "" {
		console.printNotice("notes on these roads: %s", escapeLine(result.RoadNotes))
	}
	console.printNotice("wrote %s", c.Output)
	return console.printTable(rows)
}
