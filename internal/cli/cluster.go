package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node/atomicfile"
	"cepheid.example/ceres/internal/verify/harness"
)

// crashPollInterval is how often "ceres cluster" looks for nodes that have exited.
const crashPollInterval = time.Second

type clusterCommand struct {
	Nodes         int    `default:"5" placeholder:"N" help:"Number of node processes. Default: ${default}."`
	EndpointsFile string `placeholder:"FILE" help:"Write each node's API address and token to FILE, for 'ceres bench --endpoints-file'."`
	JSON          bool   `name:"json" help:"Print the nodes as one JSON object once all are ready."`
	localMeshFlags
}

func (c *clusterCommand) Help() string {
	return `The nodes listen on loopback only. Their data is deleted on exit.

Examples:
  ceres cluster --nodes 9
  ceres cluster --nodes 100 --emulate-link field --data-dir /dev/shm`
}

type clusterNode struct {
	DataDirectory string `json:"data_dir"`
	MeshAddress   string `json:"mesh_address"`
	APIURL        string `json:"api"`
	ProcessID     int    `json:"pid"`
	LogPath       string `json:"log"`
}

func (c *clusterCommand) Run(ctx context.Context, console *Console) error {
	cluster, err := harness.Start(ctx, c.buildConfig(c.Nodes, ""))
	if err != nil {
		return err
	}
	if err := cluster.WaitUntilReady(ctx); err != nil {
		return cluster.Close(err)
	}
	nodes := cluster.ListNodes()
	if err := c.describeNodes(console, cluster, nodes); err != nil {
		return cluster.Close(err)
	}
	// Users kill nodes to watch the mesh recover, so an exit is only reported.
	for _, node := range nodes {
		node.AllowExit(true)
	}
	for len(nodes) > 0 && harness.Sleep(ctx, crashPollInterval) == nil {
		for _, node := range nodes {
			if !node.IsRunning() {
				fmt.Fprintf(console.Stderr, "%v has exited; its log is %s\n", node, node.LogPath)
			}
		}
		nodes = cluster.ListRunningNodes()
	}
	if len(nodes) == 0 {
		return cluster.Close(errors.New("all nodes have exited"))
	}
	return cluster.Close(nil)
}

func (c *clusterCommand) describeNodes(console *Console, cluster *harness.Cluster, nodes []*harness.Node) error {
	var descriptions []clusterNode
	var endpoints strings.Builder
	for _, node := range nodes {
		endpoint := node.GetEndpoint()
		token, err := client.ReadToken(node.DataDirectory)
		if err != nil || endpoint == nil {
			return errors.Join(err, cluster.GetCrashError())
		}
		fmt.Fprintln(&endpoints, endpoint.Client.GetBaseURL(), token)
		descriptions = append(descriptions, clusterNode{node.DataDirectory, node.Address, endpoint.Client.GetBaseURL(), node.GetProcessID(), node.LogPath})
	}
	if c.EndpointsFile != "" {
		// The file holds tokens, and os.WriteFile would keep the permissions of an existing one.
		if err := atomicfile.Write(c.EndpointsFile, []byte(endpoints.String())); err != nil {
			return err
		}
	}
	if c.JSON {
		return console.PrintJSON(struct {
			InviteFile string        `json:"invite_file"`
			Nodes      []clusterNode `json:"nodes"`
		}{cluster.GetInviteFile(), descriptions})
	}
	for _, node := range descriptions {
		fmt.Fprintf(console.Stdout, "pid %-7d %-28s %s\n", node.ProcessID, node.APIURL, node.DataDirectory)
	}
	fmt.Fprintf(console.Stdout, "\n%d nodes are ready. Press Ctrl-C to stop them. In another terminal, try:\n  ceres status --data-dir %s\n",
		len(nodes), nodes[0].DataDirectory)
	return nil
}
