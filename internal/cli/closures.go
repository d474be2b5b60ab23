package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/roadmap"
	"cepheid.example/ceres/internal/roadmap/mapfile"
)

type closuresCommand struct {
	Add     addClosureCommand      `cmd:"" help:"Report closed roads, as a map file or a position."`
	List    listClosuresCommand    `cmd:"" default:"withargs" help:"List the closures that routes avoid."`
	Reopen  reopenClosuresCommand  `cmd:"" help:"End reports by their IDs."`
	Rebuild rebuildClosuresCommand `cmd:"" help:"Compute the closures anew from the stored reports, if a route's error asks for that."`
}

type addClosureCommand struct {
	Closure string  `arg:"" name:"file|position" help:"LATITUDE,LONGITUDE, or a map in which every geometry is closed; - is stdin."`
	Radius  float64 `placeholder:"METRES" help:"Close every road within this distance of the position. The default is the one road there."`
	Note    string  `placeholder:"TEXT" help:"Shown in the list; up to 200 bytes."`
	Queue   bool    `help:"If the mesh is unavailable, keep the report in the node's outbox, which sends it later."`
	mapFlags
	meshFlags
}

func (*addClosureCommand) Help() string {
	return `Reports add to each other, and every later route on every device avoids them.

Examples:

	ceres closures add -19.6,34.705 --note "bridge washed out"
	ceres closures add -19.6,34.705 --radius 200 --queue
	ceres closures add flood-extent.kml`
}

// positionPattern matches what is meant as a position, even an invalid one.
var positionPattern = regexp.MustCompile(`^\s*[-+\x{2212}]?[0-9.]+\s*,[-+\x{2212}0-9.,\s]*$`)

// protectPositions keeps kong from reading a southern latitude or a western --bbox as a flag.
func protectPositions(arguments []string) []string {
	arguments = slices.Clone(arguments)
	for index, argument := range arguments {
		if slices.Contains([]string{"closures", "map", "publish"}, arguments[0]) && positionPattern.MatchString(argument) && strings.HasPrefix(argument, "-") {
			arguments[index] = " " + argument
		}
	}
	return arguments
}

// makeReport compiles a map here if the node could not read it: a shapefile has several files, and a large one exceeds a request.
func (c *addClosureCommand) makeReport(ctx context.Context, console *Console) (report client.ClosureReport, err error) {
	report = client.ClosureReport{RadiusMetres: c.Radius, Note: c.Note, RequestID: rand.Text(), MapOptions: c.makeMapOptions()}
	info, statErr := os.Stat(c.Closure)
	switch {
	case statErr != nil && positionPattern.MatchString(c.Closure):
		report.Position = c.Closure
	case statErr != nil && c.Closure != stdinPath:
		return report, newUsageError("%q is neither a position such as -19.61,34.74 nor a file: %v", c.Closure, statErr)
	case statErr == nil && (strings.EqualFold(filepath.Ext(c.Closure), ".shp") || info.Size() > model.MaxPayloadSize):
		options := roadmap.Options{Role: roadmap.RoleClosures, Label: "closure", Ignore: c.Ignore, Closes: c.Closes, Bounds: report.Bounds}
		layer, err := mapfile.CompileFile(c.Closure, options)
		if err != nil {
			return report, newUsageError("%s: %v", c.Closure, err)
		}
		printNotices(console, layer.Notices)
		report.Content, report.FileName, report.MapOptions = layer.Content, getFileName(c.Closure), client.MapOptions{}
	default:
		report.FileName = getFileName(c.Closure)
		report.Content, err = readInput(ctx, console, c.Closure, client.Program{})
	}
	return report, err
}

func (c *addClosureCommand) Run(ctx context.Context, console *Console) error {
	report, err := c.makeReport(ctx, console)
	if err != nil {
		return err
	}
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	addClosure := func(ctx context.Context, nodeClient *client.Client) (*client.Closure, error) {
		return nodeClient.AddClosure(ctx, report)
	}
	added, err := callMajority(ctx, session, c.getRetryTimeout(c.Queue), addClosure)
	if client.IsRetryable(err) && c.Queue {
		report.IsQueued = true
		added, err = callMesh(ctx, session, c.Timeout, addClosure)
	} else if client.IsRetryable(err) {
		return fmt.Errorf("%w\nThe closure is not known to be saved: repeat the command, with --queue to keep it on this device meanwhile", err)
	}
	if err != nil {
		return err
	}
	printNotices(console, added.Notices)
	if c.JSON {
		err = console.PrintJSON(added)
	} else {
		err = printClosures(console, *added)
	}
	if err == nil && added.State == client.ClosureQueued {
		return newExitError(exitQueued, "closure %s is queued on this device and not saved, so no route avoids it yet; `ceres outbox` shows it until then", added.ID)
	}
	return err
}

func printNotices(console *Console, notices []string) {
	for _, notice := range notices {
		console.printNotice("note: %s", escapeLine(notice))
	}
}

func printClosures(console *Console, reports ...client.Closure) error {
	rows := [][]string{{"ID", "STATE", "AROUND", "ROADS", "NOTE", "SENT"}}
	for _, report := range reports {
		centre := fmt.Sprintf("%.5f,%.5f", (report.Bounds[1]+report.Bounds[3])/2, (report.Bounds[0]+report.Bounds[2])/2)
		rows = append(rows, []string{report.ID, string(report.State), centre, strings.Join(report.BlockedRoads, ", "), report.Note, describeJobOrigin(report.Origin)})
	}
	return console.printTable(rows)
}

type listClosuresCommand struct {
	GeoJSON bool `name:"geojson" help:"Write the geometry of all closures as GeoJSON."`
	meshFlags
}

func (*listClosuresCommand) Help() string {
	return `Examples:

	ceres closures list
	ceres closures list --geojson > closures.geojson`
}

func (c *listClosuresCommand) Run(ctx context.Context, console *Console) error {
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	list, err := callMajority(ctx, session, c.Timeout, func(ctx context.Context, nodeClient *client.Client) (*client.ClosureList, error) {
		return nodeClient.ListClosures(ctx)
	})
	switch {
	case err != nil:
		return err
	case c.GeoJSON && list.Problem == "":
		return session.printClosureGeometry(ctx, console, list.Version)
	case c.GeoJSON:
	case c.JSON:
		err = console.PrintJSON(list)
	default:
		err = printClosures(console, list.Reports...)
		console.printNotice("%s", describeClosures(list))
	}
	if err == nil && list.Problem != "" {
		return newExitError(exitUnavailable, "%s", list.Problem)
	}
	return err
}

func (s *session) printClosureGeometry(ctx context.Context, console *Console, version string) (err error) {
	var compiled []byte
	if version != client.ClosuresNone {
		if compiled, err = s.readShared(ctx, version); err != nil {
			return err
		}
	}
	content, err := roadmap.FormatGeoJSON(compiled)
	if err != nil {
		return err
	}
	return writeJobStream(console.Stdout, content)
}

// describeClosures returns one line that names all closures of list.
func describeClosures(list *client.ClosureList) string {
	if list.Version == client.ClosuresNone && len(list.Layers) == 0 {
		return "closures: none are reported or published"
	}
	text := fmt.Sprintf("closures: reports: %d", list.ReportCount)
	for _, layer := range list.Layers {
		text += fmt.Sprintf("; layer %s, version %d", layer.Name, layer.Version)
	}
	if list.Version != "" {
		text += "; " + client.ClosuresVariable + "=" + list.Version
	}
	return text
}

type reopenClosuresCommand struct {
	IDs []string `arg:"" name:"id" help:"An ID from 'ceres closures list'."`
	meshFlags
}

func (*reopenClosuresCommand) Help() string {
	return `A road stays closed while any other report or layer covers it.

Example:

	ceres closures reopen 3f9a1c20b7e4`
}

func (c *reopenClosuresCommand) Run(ctx context.Context, console *Console) error {
	for index, id := range c.IDs {
		c.IDs[index] = strings.ToLower(id)
	}
	return changeClosures(ctx, console, &c.meshFlags, func(ctx context.Context, nodeClient *client.Client) error {
		return nodeClient.ReopenClosures(ctx, c.IDs...)
	})
}

type rebuildClosuresCommand struct{ meshFlags }

func (*rebuildClosuresCommand) Help() string {
	return `Run it only after "ceres recover" has given up devices. A report that only they held is then gone, so compare the list with your crews' notes.

Example:

	ceres closures rebuild`
}

func (c *rebuildClosuresCommand) Run(ctx context.Context, console *Console) error {
	return changeClosures(ctx, console, &c.meshFlags, func(ctx context.Context, nodeClient *client.Client) error { return nodeClient.RebuildClosures(ctx) })
}

// changeClosures calls change, which is safe to repeat, and prints what remains.
func changeClosures(ctx context.Context, console *Console, flags *meshFlags, change func(context.Context, *client.Client) error) error {
	session, err := flags.openSession(ctx)
	if err != nil {
		return err
	}
	list, err := callMajority(ctx, session, flags.Timeout, func(ctx context.Context, nodeClient *client.Client) (*client.ClosureList, error) {
		if err := change(ctx, nodeClient); err != nil {
			return nil, err
		}
		return nodeClient.ListClosures(ctx)
	})
	if err != nil {
		return err
	}
	console.printNotice("%s", describeClosures(list))
	if flags.JSON {
		return console.PrintJSON(list)
	}
	return nil
}
