package cli

import (
	"context"
	"strconv"

	"cepheid.example/ceres/client"
)

type peersCommand struct{ clientFlags }

func (*peersCommand) Help() string {
	return `Shows the latest view that this device has installed. Without a majority, that view may be out of date.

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
	console.printNotice("epoch %d, %d members", view.Epoch, len(view.Peers))
	rows := [][]string{{"DEVICE", "ADDRESS", "WORKERS", "SPEED", "STATE"}}
	for _, peer := range view.Peers {
		state := "member"
		switch {
		case peer.Self:
			state = "this device"
		case peer.Absent:
			state = "absent"
		}
		rows = append(rows, []string{peer.DeviceID, peer.Address, strconv.Itoa(peer.Workers), strconv.Itoa(peer.Speed), state})
	}
	return console.printTable(rows)
}
