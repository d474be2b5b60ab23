package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"path/filepath"
	"strconv"
	"time"

	"cepheid.example/ceres/client"
)

type publishCommand struct {
	Name string `arg:"" help:"1 to 64 of a-z, 0-9, '.', '_' and '-'."`
	File string `arg:"" help:"An input or a WebAssembly module; - is stdin."`
	meshFlags
}

func (*publishCommand) Help() string {
	return `Publishing a name again replaces it for the jobs that are sent afterwards, on every device.

Examples:

	ceres publish roads district.osm
	ceres publish floods floods-0900.geojson
	ceres run route --shared roads --shared floods -- --from=-19.61,34.74 --to=-19.59,34.77
	ceres publish resize ./resize.wasm
	ceres run resize photo.jpg -- --width=800`
}

func (c *publishCommand) Run(ctx context.Context, console *Console) error {
	content, err := readInput(ctx, console, c.File, client.Program{})
	if err != nil {
		return err
	}
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	requestID := rand.Text()
	file, err := callMajority(ctx, session, c.Timeout, func(ctx context.Context, nodeClient *client.Client) (*client.SharedFile, error) {
		return nodeClient.PublishOnce(ctx, requestID, c.Name, content, getFileName(c.File))
	})
	switch {
	case err != nil:
		return err
	case c.JSON:
		return console.PrintJSON(file)
	}
	return printSharedFiles(console, *file)
}

type unpublishCommand struct {
	Name string `arg:"" help:"A published name."`
	meshFlags
}

func (*unpublishCommand) Help() string {
	return `Saved jobs still run, and the content stays available by its digest.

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
		return &result{c.Name}, nodeClient.UnpublishOnce(ctx, requestID, c.Name)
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
		return console.PrintJSON(list)
	}
	return printSharedFiles(console, list.Files...)
}

func (s *session) readShared(ctx context.Context, reference string) ([]byte, error) {
	return callMesh(ctx, s, s.flags.Timeout, func(ctx context.Context, nodeClient *client.Client) ([]byte, error) {
		return nodeClient.ReadShared(ctx, reference)
	})
}

func printSharedFiles(console *Console, files ...client.SharedFile) error {
	rows := [][]string{{"NAME", "KIND", "VERSION", "BYTES", "SENT"}}
	for _, file := range files {
		rows = append(rows, []string{file.Name, string(file.Kind), strconv.Itoa(file.Version), strconv.Itoa(file.Size), describeJobOrigin(file.Origin)})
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
