package cli

import (
	"fmt"
	"math/rand/v2"

	"cepheid.example/ceres/internal/verify/harness"
)

// localMeshFlags are shared by the commands that start node processes.
type localMeshFlags struct {
	DataDir       string   `group:"Local mesh" placeholder:"DIR" help:"Parent of the nodes' temporary data directories, such as /dev/shm. Default: the temporary directory."`
	LogDir        string   `group:"Local mesh" placeholder:"DIR" help:"Keep the nodes' logs in DIR. By default they are kept only after a failure."`
	AttachedShare float64  `group:"Local mesh" placeholder:"SHARE" help:"Share of the nodes, from 0 to below 1, that are attached devices. The others are members."`
	GroupSize     int      `group:"Local mesh" placeholder:"N" help:"Devices that store each job. Default: 7."`
	Workers       int      `group:"Local mesh" placeholder:"N" help:"Jobs that each node runs at once. Default: its share of the cores."`
	EmulateLink   string   `group:"Local mesh" placeholder:"SPEC" help:"Link of every node: 'field', 'none', or a value of 'ceres node --emulate-link'."`
	NodeFlag      []string `group:"Local mesh" placeholder:"FLAG" sep:"none" help:"Extra argument of every node, as in --node-flag=--log-level=debug. Repeatable."`
	NodeEnv       []string `group:"Local mesh" placeholder:"NAME=VALUE" sep:"none" help:"Extra environment variable of every node. Repeatable."`
	History       int      `group:"Local mesh" placeholder:"N" help:"Start each node with about N committed outcomes of 300 bytes. A device's share of 14 days is 90000."`
	HistoryShards int      `group:"Local mesh" placeholder:"N" help:"Put that history in only N shards, to get the shard size of a larger mesh."`
	Stable        bool     `group:"Local mesh" help:"Start a quarter of the first nodes with --stable-after 1s."`
	Seed          uint64   `group:"Local mesh" placeholder:"N" help:"Seed that selects the victims of faults. Default: random."`
}

// buildConfig uses defaultLink unless --emulate-link is given.
func (f *localMeshFlags) buildConfig(nodeCount int, defaultLink string) harness.Config {
	config := harness.Config{
		NodeCount: nodeCount, AttachedShare: f.AttachedShare, ParentDirectory: f.DataDir, LogDirectory: f.LogDir, GroupSize: f.GroupSize, Workers: f.Workers,
		Link: f.EmulateLink, NodeArguments: f.NodeFlag, NodeEnvironment: f.NodeEnv, Seed: f.Seed, HasStableDevices: f.Stable,
		History: harness.History{OutcomesPerNode: f.History, ShardCount: f.HistoryShards},
	}
	switch f.EmulateLink {
	case "":
		config.Link = defaultLink
	case "field":
		config.Link = harness.FieldLink
	case "none":
		config.Link = ""
	}
	if config.Seed == 0 {
		config.Seed = uint64(rand.Uint32())
	}
	return config
}

// printRunReport prints report as JSON or text, unless it is nil.
func printRunReport[T any](console *Console, report *T, isJSON bool) error {
	switch {
	case report == nil:
		return nil
	case isJSON:
		return console.PrintJSON(report)
	}
	_, err := fmt.Fprint(console.Stdout, report)
	return err
}
