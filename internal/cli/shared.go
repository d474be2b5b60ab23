package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"cepheid.example/ceres/client"
)

// mapFlags answer the questions of the check of a map.
type mapFlags struct {
	Ignore []string `sep:"none" placeholder:"KEY[=VALUE]" help:"A property of the map that restricts no road; repeatable."`
	Closes []string `sep:"none" placeholder:"KEY=VALUE" help:"A property of the map that closes a feature, also KEY=* or KEY>NUMBER; repeatable."`
	Bounds string   `name:"bbox" placeholder:"W,S,E,N" help:"Keep only this part of the map: west, south, east and north in degrees."`
}

func (f *mapFlags) makeMapOptions() client.MapOptions {
	return client.MapOptions{Ignore: f.Ignore, Closes: f.Closes, Bounds: strings.TrimSpace(f.Bounds)}
}

// publishFlags are those of every command that changes a name.
type publishFlags struct {
	Replaces []string `placeholder:"DIGEST" help:"Overwrite only this content of the name, or with 'none' no content. The default is what this device has published or last read."`
}

// publishContent sends publication with the flags, and prints the result.
func (f *publishFlags) publishContent(ctx context.Context, console *Console, mesh *meshFlags, publication client.Publication) error {
	session, err := mesh.openSession(ctx)
	if err != nil {
		return err
	}
	publication.Replaces, publication.RequestID = f.Replaces, rand.Text()
	file, err := callMajority(ctx, session, mesh.Timeout, func(ctx context.Context, nodeClient *client.Client) (*client.SharedFile, error) {
		return nodeClient.PublishFile(ctx, publication)
	})
	if err != nil {
		return err
	}
	printNotices(console, file.Notices)
	if file.Version == 0 {
		console.printNotice("note: the file was published, and a later version has replaced it")
	}
	if mesh.JSON {
		return console.PrintJSON(file)
	}
	return printSharedFiles(console, *file)
}

type publishCommand struct {
	Name string `arg:"" help:"1 to 64 of a-z, 0-9, '.', '_' and '-'."`
	File string `arg:"" help:"A map, another input or a WebAssembly module; - is stdin."`
	Role string `enum:",roads,closures,data,program" default:"" placeholder:"ROLE" help:"roads, closures (every geometry blocks), data (unchecked) or program. The default is the name's role, or else the file's."`
	publishFlags
	mapFlags
	meshFlags
}

func (*publishCommand) Help() string {
	return `Publishing a name again replaces it for the jobs that are sent afterwards, on every device. That is refused if another
device has published a version that this one has not read. To report a closure beside those of others, see "ceres closures add".

Examples:

	ceres publish roads district.osm
	ceres publish floods flood-extent.kml --role closures
	ceres run route --shared roads -- --from=-19.61,34.74 --to=-19.59,34.77
	ceres publish resize ./resize.wasm
	ceres run resize photo.jpg -- --width=800`
}

func (c *publishCommand) Run(ctx context.Context, console *Console) error {
	content, err := readInput(ctx, console, c.File, client.Program{})
	if err != nil {
		return err
	}
	return c.publishContent(ctx, console, &c.meshFlags, client.Publication{
		Name: c.Name, Content: content, FileName: getFileName(c.File), Role: client.SharedRole(c.Role), MapOptions: c.makeMapOptions(),
	})
}

type unpublishCommand struct {
	Name string `arg:"" help:"A published name."`
	publishFlags
	meshFlags
}

func (*unpublishCommand) Help() string {
	return `Saved jobs still run, and the content stays available by its digest. A map is removed only if this device has published or read it.

Example:

	ceres unpublish floods`
}

func (c *unpublishCommand) Run(ctx context.Context, console *Console) error {
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	type result struct {
		Name string `json:"unpublished"`
	}
	requestID := rand.Text()
	unpublished, err := callMajority(ctx, session, c.Timeout, func(ctx context.Context, nodeClient *client.Client) (*result, error) {
		return &result{c.Name}, nodeClient.UnpublishOnce(ctx, requestID, c.Name, c.Replaces...)
	})
	if err != nil || !c.JSON {
		return err
	}
	return console.PrintJSON(unpublished)
}

type sharedCommand struct {
	Name string `arg:"" optional:"" help:"Write the content of this name or digest to stdout. With --json, describe the name."`
	meshFlags
}

func (*sharedCommand) Help() string {
	return `Examples:

	ceres shared
	ceres shared floods > floods.geojson`
}

func (c *sharedCommand) Run(ctx context.Context, console *Console) error {
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	if c.Name != "" && !c.JSON {
		content, err := session.readShared(ctx, c.Name)
		if err != nil {
			return err
		}
		return writeJobStream(console.Stdout, content)
	}
	list, err := callMajority(ctx, session, c.Timeout, func(ctx context.Context, nodeClient *client.Client) (*client.SharedFileList, error) {
		if c.Name != "" {
			return nodeClient.ListShared(ctx, c.Name)
		}
		return nodeClient.ListShared(ctx)
	})
	switch {
	case err != nil:
		return err
	case c.JSON:
		err = console.PrintJSON(list)
	default:
		err = printSharedFiles(console, list.Files...)
	}
	for _, conflict := range list.Conflicts {
		err = errors.Join(err, newExitError(exitUnavailable, "%s", conflict.Message))
	}
	return err
}

func (s *session) readShared(ctx context.Context, reference string) ([]byte, error) {
	return callMesh(ctx, s, s.flags.Timeout, func(ctx context.Context, nodeClient *client.Client) ([]byte, error) {
		return nodeClient.ReadShared(ctx, reference)
	})
}

func printSharedFiles(console *Console, files ...client.SharedFile) error {
	rows := [][]string{{"NAME", "ROLE", "VERSION", "BYTES", "DIGEST", "SENT"}}
	for _, file := range files {
		digest := fmt.Sprintf("%.12s", strings.TrimPrefix(file.Digest, "sha256:"))
		rows = append(rows, []string{file.Name, string(file.Role), strconv.Itoa(file.Version), strconv.Itoa(file.Size), digest, describeJobOrigin(file.Origin)})
	}
	return console.printTable(rows)
}

// describeJobOrigin returns "" for nil.
func describeJobOrigin(origin *client.Origin) string {
	if origin == nil {
		return ""
	}
	text := origin.Time.Format(time.RFC3339) + " by " + cmp.Or(origin.DeviceName, origin.DeviceID)
	if origin.FileName != "" {
		text += " from " + origin.FileName
	}
	return text
}

// getFileName returns the base name of path, or "" if path names no file.
func getFileName(path string) string {
	if path == "" || path == stdinPath {
		return ""
	}
	return filepath.Base(path)
}
