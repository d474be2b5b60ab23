package cli

import (
	"fmt"
	"runtime"

	"cepheid.example/ceres/internal/version"
)

type versionCommand struct{ jsonFlag }

func (*versionCommand) Help() string {
	return `"ceres status" shows the version of the running node.

Example:

	ceres version --json`
}

func (c *versionCommand) Run(console *Console) error {
	build := struct {
		Version  string `json:"version"`
		Go       string `json:"go"`
		Platform string `json:"platform"`
	}{version.Get(), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
	if c.JSON {
		return console.PrintJSON(build)
	}
	_, err := fmt.Fprintln(console.Stdout, "ceres", build.Version, build.Go, build.Platform)
	return err
}
