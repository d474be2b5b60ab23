package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/outbox"
)

type listCommand struct {
	Prefix  string `placeholder:"TEXT" help:"List only the jobs whose IDs start with this."`
	Worker  string `placeholder:"DEVICE" help:"List only the committed jobs that this device has run: its ID, or the first 8 digits."`
	Format  string `default:"text" enum:"text,jsonl,csv,merged-csv" help:"text, jsonl, csv, or merged-csv: the rows of all jobs' CSV outputs under one header."`
	Outputs bool   `help:"Include each job's output in jsonl or csv."`
	Latest  *bool  `negatable:"" help:"Omit each job that is replaced or withdrawn. This is the default for merged-csv, which then counts as 'ceres sum' does."`
	meshFlags
}

func (*listCommand) Help() string {
	return `Lists every job that was saved before the command started, exactly once and unsorted. If a shard cannot answer, the jobs of the others are still written, stderr says which and why, and the exit code is 6.

Examples:

	ceres list --prefix tally/2027-01-08/
	ceres list --format csv --outputs > jobs.csv
	ceres list --prefix tally/2027-01-08/ --format merged-csv > rows.csv`
}

func (c *listCommand) Validate() error {
	if c.JSON && c.Format != "text" && c.Format != "jsonl" {
		return fmt.Errorf("--json conflicts with --format %s", c.Format)
	}
	if c.Outputs && c.Format == "text" && !c.JSON {
		return errors.New("--outputs needs --format jsonl or csv")
	}
	return nil
}

func (c *listCommand) Run(ctx context.Context, console *Console) error {
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	worker, err := session.resolveWorker(ctx, c.Worker)
	if err != nil {
		return err
	}
	if c.JSON {
		c.Format = "jsonl"
	}
	run := &listRun{session: session, failures: map[int]client.ShardFailure{}}
	isMerged := c.Format == "merged-csv"
	var states map[string]client.Sheet
	// A merged table is there to be summed, and would count a corrected file twice.
	omitsReplaced := *cmp.Or(c.Latest, &isMerged)
	// The outbox is read first, so that a job that leaves it meanwhile is in one of the two.
	var unsaved []client.Sheet
	if omitsReplaced && isMerged {
		unsaved, err = run.listUnsavedJobs(ctx, c.Prefix)
	}
	if err == nil && omitsReplaced {
		states, err = run.resolveSheets(ctx, c.Prefix, isMerged)
	}
	if err != nil {
		return err
	}
	output := bufio.NewWriter(console.Stdout)
	writer := newJobWriter(c.Format, c.Outputs, output, console)
	for _, state := range unsaved {
		writer.leaveOut(&state)
	}
	options, jobCount := client.ListOptions{Prefix: c.Prefix, Worker: worker, IncludesOutputs: c.Outputs || isMerged}, 0
	err = run.visitJobs(ctx, options, func(job *client.ListedJob) error {
		state, isResolved := states[job.ID]
		delete(states, job.ID)
		switch {
		case !isMerged && strings.HasPrefix(job.ID, sheet.SharedFilePrefix): // no sheet
		// A job that arrived after the first pass may be the correction of one that is listed.
		case omitsReplaced && (!isResolved || state.State == client.SheetReplaced || state.State == client.SheetWithdrawn || state.Repeated):
			return nil
		case isResolved && isMerged && state.State != client.SheetCounted:
			writer.leaveOut(&state)
			return nil
		}
		jobCount++
		err := run.loadOutput(ctx, options, job)
		if err != nil {
			return err
		}
		if isMerged {
			return writer.mergeOutput(job, state.ReplacedSites)
		}
		return writer.writeJob(job)
	})
	for _, state := range states {
		if isMerged && state.State == client.SheetPending { // an unfinished upload or record, which is no listed job
			writer.leaveOut(&state)
		}
	}
	console.hasPrintedJSON = jobCount > 0
	err = errors.Join(err, writer.flushRows(), output.Flush())
	if err != nil {
		return fmt.Errorf("the listing is incomplete after %d jobs: %w", jobCount, err)
	}
	console.printNotice("%d jobs", jobCount)
	return errors.Join(describeFailures(run.failures), writer.checkComplete())
}

// listRun collects the shards that failed in any pass of one command.
type listRun struct {
	*session
	failures map[int]client.ShardFailure
}

func (r *listRun) visitJobs(ctx context.Context, options client.ListOptions, visit func(*client.ListedJob) error) error {
	options.AllowsPartial = true
	for cursor, hasMore := "", true; hasMore; hasMore = cursor != "" {
		page, err := callMesh(ctx, r.session, r.flags.Timeout, func(ctx context.Context, nodeClient *client.Client) (*client.JobPage, error) {
			return nodeClient.GetJobPage(ctx, options, cursor)
		})
		if err != nil {
			return err
		}
		for index := range page.Jobs {
			if err := visit(&page.Jobs[index]); err != nil {
				return err
			}
		}
		for _, failure := range page.FailedShards {
			r.failures[failure.Shard] = failure
		}
		cursor = page.NextCursor
	}
	return nil
}

// listUnsavedJobs returns the entries of the node's outbox that may belong under prefix.
func (r *listRun) listUnsavedJobs(ctx context.Context, prefix string) ([]client.Sheet, error) {
	queued, err := callMesh(ctx, r.session, r.flags.Timeout, func(ctx context.Context, nodeClient *client.Client) (*client.Outbox, error) {
		return nodeClient.GetOutbox(ctx)
	})
	if err != nil {
		return nil, err
	}
	var unsaved []client.Sheet
	for _, entry := range queued.Entries {
		isSavedSheet := entry.Sheet != nil && strings.HasPrefix(entry.Reason, entry.ID)
		if strings.HasPrefix(entry.ID, prefix) && !isSavedSheet || outbox.IsJobFileName(entry.ID) {
			unsaved = append(unsaved, client.Sheet{ID: entry.ID, State: client.SheetQueued, Reason: "it is in this device's outbox; see `ceres outbox`"})
		}
	}
	return unsaved, nil
}

// resolveSheets returns the state of each job under prefix. Only with readsLargeOutputs does it know the sites of every sheet.
func (r *listRun) resolveSheets(ctx context.Context, prefix string, readsLargeOutputs bool) (map[string]client.Sheet, error) {
	records := sheet.NewRecords(true)
	for _, inputPrefix := range sheet.ListInputPrefixes(prefix) {
		err := r.visitJobs(ctx, client.ListOptions{Prefix: inputPrefix, IncludesOutputs: true, IncludesRecords: true}, func(job *client.ListedJob) error {
			isNeeded := readsLargeOutputs && strings.HasPrefix(job.ID, prefix) && !strings.HasPrefix(job.ID, sheet.SharedFilePrefix)
			err := r.loadOutput(ctx, client.ListOptions{IncludesOutputs: isNeeded || sheet.IsEvent(job.ID, job.Spec.Program)}, job)
			records.AddListedJob(job)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	states := map[string]client.Sheet{}
	for _, state := range records.Resolve(prefix).ListSheets(prefix) {
		states[state.ID] = state
	}
	return states, nil
}

// loadOutput verifies the job's output, and fetches one that is too large for a page.
func (r *listRun) loadOutput(ctx context.Context, options client.ListOptions, job *client.ListedJob) (err error) {
	if !options.IncludesOutputs || job.Result == nil {
		return nil
	}
	job.Result.Output, err = callMesh(ctx, r.session, r.flags.Timeout, func(ctx context.Context, nodeClient *client.Client) ([]byte, error) {
		return nodeClient.ReadListedOutput(ctx, job)
	})
	return err
}

// describeFailures returns an error that names every failed shard, grouped by cause, or nil.
func describeFailures(failures map[int]client.ShardFailure) error {
	if len(failures) == 0 {
		return nil
	}
	shards, devices := map[client.Code][]string{}, map[client.Code][]string{}
	var mergingShards []string
	for _, shard := range slices.Sorted(maps.Keys(failures)) {
		failure := failures[shard]
		if failure.IsMerging {
			mergingShards = append(mergingShards, strconv.Itoa(shard))
			continue
		}
		shards[failure.Code] = append(shards[failure.Code], strconv.Itoa(shard))
		devices[failure.Code] = append(devices[failure.Code], failure.AwaitedDevices...)
	}
	var message strings.Builder
	for _, code := range slices.Sorted(maps.Keys(shards)) {
		fmt.Fprintf(&message, "\n  %s: shards %s", code, strings.Join(shards[code], " "))
		if awaited := slices.Compact(slices.Sorted(slices.Values(devices[code]))); len(awaited) > 0 {
			fmt.Fprintf(&message, "\n    waiting for devices %s", strings.Join(awaited, " "))
		}
	}
	if len(shards) > 0 {
		message.WriteString("\nStart or reconnect those devices, or follow `ceres status`, and repeat the command. If they will never return, see `ceres recover`.")
	}
	if len(mergingShards) > 0 {
		fmt.Fprintf(&message, "\n  merging: shards %s\nSome of their jobs from a fork or a recovery have not committed again. "+
			"Keep all devices running, and repeat the command. If this lasts, follow `ceres status`.", strings.Join(mergingShards, " "))
	}
	return newExitError(exitUnavailable, "the listing is incomplete: %d shards could not answer%s", len(failures), &message)
}
