package cli

import (
	"context"
	"slices"
	"strings"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet"
)

const (
	deviceIDLength = 32
	// minDevicePrefixLength is the length to which messages abbreviate a device ID.
	minDevicePrefixLength = 8
	senderLookupTimeout   = 10 * time.Second
)

type revokeCommand struct {
	Devices []string `arg:"" name:"device" help:"A device ID. For a present member or a sender of sheets, its first 8 digits are enough."`
	administratorFlags
}

func (*revokeCommand) Help() string {
	return `The device's key is refused for good, and with it every copy of its data directory that has not joined as a new device. The command refuses unless it names all known IDs with that key. Jobs go on meanwhile, and sums stop waiting for the device. The ID of an attached device is in its "ceres status", and in "ceres get --json" of any job that it has sent. If you still have the device, run "ceres leave" on it first, which hands over its data. If the device may hold the invite, also run "ceres invite --replace".

Example:

	ceres revoke 0c41e7b2 --admin-key /media/usb/admin-key`
}

func (c *revokeCommand) Run(ctx context.Context, console *Console) error {
	session, administrator, err := c.openAdministration(ctx)
	if err != nil {
		return err
	}
	view, err := callNode(ctx, &c.clientFlags, (*client.Client).GetView)
	if err != nil {
		return err
	}
	var members []string
	for _, peer := range view.Peers {
		members = append(members, peer.DeviceID)
	}
	devices, err := resolveDevices(c.Devices, members, "member")
	if err != nil { // No view lists an attached device.
		candidates := slices.Concat(members, listSenders(ctx, session, c.Devices))
		devices, err = resolveDevices(c.Devices, slices.Compact(slices.Sorted(slices.Values(candidates))), "known device")
	}
	if err != nil {
		return err
	}
	policy, err := callMesh(ctx, session, 0, func(ctx context.Context, nodeClient *client.Client) (*client.Policy, error) {
		return nodeClient.RevokeDevices(ctx, administrator, devices...)
	})
	if err != nil {
		return err
	}
	senders := listSenders(ctx, session, devices)
	for _, device := range devices {
		if slices.Contains(members, device) || slices.Contains(senders, device) {
			console.printNotice("Revoked %s and removed it from the mesh.", device)
		} else {
			console.printNotice("Revoked %s. It is not a member now, so check the ID: a mistyped one revokes nothing.", device)
		}
	}
	console.printNotice("Whoever has the invite can still join as a new device. `ceres invite --replace` ends that.")
	warnOfLostCommands(ctx, console, session, administrator)
	if c.JSON {
		return console.PrintJSON(policy)
	}
	return nil
}

// listSenders returns the IDs of the registered senders that start with one of names. It gives up quickly, because a revocation is urgent.
func listSenders(ctx context.Context, session *session, names []string) (devices []string) {
	ctx, cancel := context.WithTimeout(ctx, senderLookupTimeout)
	defer cancel()
	for _, name := range names {
		prefix := sheet.FormatSenderPrefix(strings.ToLower(name))
		for job, err := range session.client.Load().ListJobs(ctx, client.ListOptions{Prefix: prefix, IncludesRecords: true}) {
			if err == nil && job.Origin != nil && strings.HasPrefix(job.ID, sheet.FormatSenderPrefix(job.Origin.DeviceID)) {
				devices = append(devices, job.Origin.DeviceID)
			}
		}
	}
	return devices
}

// resolveDevices expands each abbreviated ID to the one candidate that it matches. A whole ID needs no candidate.
func resolveDevices(names, candidates []string, candidateKind string) ([]string, error) {
	devices := make([]string, len(names))
	for index, name := range names {
		name = strings.ToLower(name)
		matches := slices.DeleteFunc(slices.Clone(candidates), func(candidate string) bool { return !strings.HasPrefix(candidate, name) })
		switch {
		case len(name) == deviceIDLength:
			devices[index] = name
		case len(name) < minDevicePrefixLength:
			return nil, newUsageError("device %q has %d characters; expected at least %d digits of its ID", name, len(name), minDevicePrefixLength)
		case len(matches) != 1:
			return nil, newUsageError("device %q matches %d %ss; give all %d digits of its ID", name, len(matches), candidateKind, deviceIDLength)
		default:
			devices[index] = matches[0]
		}
	}
	return devices, nil
}
