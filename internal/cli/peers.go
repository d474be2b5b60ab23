package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"cepheid.example/ceres/client"
)

type peersCommand struct{ clientFlags }

func (*peersCommand) Help() string {
	return `Shows the latest view that this device has installed. Without a majority, that view may be out of date.

Members with the same SITE number are in one camp. PATH is how this device sends to a member: direct, via the first relay, or none if nothing answers. A remote member is behind a slow or distant link. A device that is shut out keeps asking this one to admit it.

Example:

	ceres peers --json`
}

func (c *peersCommand) Run(ctx context.Context, console *Console) error {
	view, err := callNode(ctx, &c.clientFlags, (*client.Client).GetView)
	if err != nil {
		return err
	}
	if c.JSON {
		return console.PrintJSON(view)
	}
	console.printNotice("epoch %d, %d members, and %d absent", view.Epoch, len(view.Peers), len(view.AbsentPeers))
	rows := [][]string{{"DEVICE", "ADDRESS", "WORKERS", "SPEED", "VERSION", "LEVEL", "STATE", "SITE", "PATH", "NAME"}}
	var sites []string
	isShutOut := func(peer client.Peer) bool {
		return slices.ContainsFunc(view.ShutOutPeers, func(other client.Peer) bool { return other.DeviceID == peer.DeviceID })
	}
	for _, peer := range slices.Concat(view.Peers, slices.DeleteFunc(view.AbsentPeers, isShutOut), view.ShutOutPeers) {
		state := "member"
		switch {
		case peer.Self:
			state = "this device"
		case isShutOut(peer):
			state = "shut out"
		case peer.Absent:
			state = "absent"
		case peer.Remote:
			state = "remote"
		}
		if !slices.Contains(sites, peer.Site) {
			sites = append(sites, peer.Site)
		}
		path := string(peer.Path)
		if peer.Path == client.PathRelayed {
			path = fmt.Sprintf("via %.8s", peer.RelayID)
		}
		rows = append(rows, []string{
			peer.DeviceID, peer.Address, strconv.Itoa(peer.Workers), strconv.Itoa(peer.Speed),
			cmp.Or(peer.Version, "unknown"), strconv.Itoa(int(peer.MaxFeatureLevel)), state, strconv.Itoa(1 + slices.Index(sites, peer.Site)), cmp.Or(path, "-"), peer.Name,
		})
	}
	return console.printTable(rows)
}
