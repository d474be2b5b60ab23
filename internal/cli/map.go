package cli

import (
	"cmp"
	"context"
	"errors"
	"os"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/roadmap"
	"cepheid.example/ceres/internal/roadmap/mapfile"
)

type mapCommand struct {
	Import importMapCommand `cmd:"" help:"Check a map of any size, compile it and publish it."`
	Round  roundCommand     `cmd:"" help:"Order the stops of a round from a depot, and write it as one GPX file."`
}

type importMapCommand struct {
	File   string `arg:"" help:"OpenStreetMap PBF or XML, GeoJSON, KML, KMZ or a shapefile, also in a .zip or .gz."`
	Name   string `placeholder:"NAME" help:"The name to publish. The default is roads, or floods for a layer of closures, unless that would replace another file."`
	Role   string `enum:",roads,closures" default:"" placeholder:"ROLE" help:"roads, or closures if every geometry blocks. By default only marked features block."`
	Output string `short:"o" placeholder:"FILE" help:"Write the compiled layer to this file and publish nothing. This needs no node."`
	publishFlags
	mapFlags
	meshFlags
}

func (*importMapCommand) Help() string {
	return `Whatever the map leaves open is asked now, and never when a route is planned. A plain OpenStreetMap extract needs no answer.

Examples:

	ceres map import mozambique.osm.pbf --bbox 34.2,-20.3,35.1,-19.3
	ceres map import survey.geojson --closes 'water_cm>30' --ignore inspector
	ceres map import flood-extent.shp --role closures
	ceres run route --shared roads -- --from=-19.61,34.74 --to=-19.59,34.77`
}

// defaultLayerNames are indexed by the role of a layer.
var defaultLayerNames = map[roadmap.Role]string{roadmap.RoleRoads: "roads", roadmap.RoleClosures: "floods"}

func (c *importMapCommand) Run(ctx context.Context, console *Console) error {
	answers := c.makeMapOptions()
	options := roadmap.Options{Role: roadmap.Role(c.Role), Label: cmp.Or(c.Name, getFileName(c.File)), Ignore: answers.Ignore,
		Closes: answers.Closes, Bounds: answers.Bounds}
	layer, err := mapfile.CompileFile(c.File, options)
	if err != nil {
		return newUsageError("%s: %v", c.File, err)
	}
	printNotices(console, layer.Notices)
	if c.Output == "" {
		return c.publishLayer(ctx, console, layer)
	}
	err = os.WriteFile(c.Output, layer.Content, 0o666)
	if err != nil {
		return err
	}
	if c.JSON {
		return console.PrintJSON(layer.Summary)
	}
	printNotices(console, []string{layer.Summary.String()})
	return nil
}

// publishLayer uses a default name only if that replaces no other file, since the sender may mean to add this one.
func (c *importMapCommand) publishLayer(ctx context.Context, console *Console, layer *roadmap.Layer) error {
	publication := client.Publication{
		Name: cmp.Or(c.Name, defaultLayerNames[layer.Role]), Content: layer.Content, FileName: getFileName(c.File),
		Role: client.SharedRole(c.Role),
	}
	if c.Name != "" || len(c.Replaces) > 0 {
		return c.publishContent(ctx, console, &c.meshFlags, publication)
	}
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	list, err := callMajority(ctx, session, c.Timeout,
		func(ctx context.Context, node *client.Client) (*client.SharedFileList, error) {
			return node.ListShared(ctx, publication.Name)
		})
	switch {
	case errors.Is(err, client.CodeNotFound):
	case err != nil:
		return err
	case len(list.Files) > 0 && (list.Files[0].Origin == nil || list.Files[0].Origin.FileName != publication.FileName):
		return newExitError(exitSpecMismatch, "%q is another file, sent %s; pass --name %[1]s to replace it, or another --name to keep both",
			publication.Name, escapeLine(describeJobOrigin(list.Files[0].Origin)))
	}
	return c.publishContent(ctx, console, &c.meshFlags, publication)
}
