package harness

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// BackhaulLink has round trips of 6 ms inside a site, and of 50 ms with 1% loss between sites.
const BackhaulLink = "delay=3ms,jitter=1ms,remote-delay=25ms,remote-jitter=5ms,remote-loss=1%,rate=20mbit"

const backhaulQueueTime = 100 * time.Millisecond

// isIsolated means that RunIsolated has given this process a network of its own.
var isIsolated bool

// RunIsolated calls run in a network namespace without any other traffic, which Config.BackhaulRate
// needs. To get there it executes this process's command line again, and waits for it.
func RunIsolated(ctx context.Context, run func() error) error {
	interfaces, err := net.Interfaces()
	if err != nil {
		return fmt.Errorf("list the network interfaces: %w", err)
	}
	if !slices.ContainsFunc(interfaces, func(candidate net.Interface) bool { return candidate.Flags&net.FlagUp != 0 }) {
		_, err = runNetworkTool(ctx, "", "ip", "link", "set", "lo", "up")
		if err != nil {
			return err
		}
		isIsolated = true
		return run()
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, executable, os.Args[1:]...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.SysProcAttr, err = makeNamespaceAttributes()
	if err == nil {
		err = command.Run()
	}
	if err != nil {
		return fmt.Errorf("run in a new network namespace: %w", err)
	}
	return nil
}

func runNetworkTool(ctx context.Context, input, program string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, program, arguments...)
	var stderr bytes.Buffer
	command.Stdin, command.Stderr = strings.NewReader(input), &stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s (of iproute2 or nftables): %w: %s", command, err, bytes.TrimSpace(stderr.Bytes()))
	}
	return output, nil
}

// createBackhauls passes all datagrams from each site to the others through one tail-drop queue, which ignores priority marks.
func (p *addressPlan) createBackhauls(ctx context.Context, bitsPerSecond float64) error {
	if !isIsolated || p.siteCount < 2 {
		return errors.New("backhauls need 2 or more sites and a network namespace of their own")
	}
	var commands strings.Builder
	// The handle differs between clusters, so that each replaces the queues of its predecessor.
	handle := fmt.Sprintf("%x:", p.basePort)
	fmt.Fprintf(&commands, "qdisc replace dev lo root handle %s htb direct_qlen 100000\n", handle)
	for source := range p.siteCount {
		class := fmt.Sprint(handle, source+1)
		fmt.Fprintf(&commands, "class add dev lo parent %s classid %s htb rate %.0fbit burst 32k cburst 32k quantum 1500\n", handle, class, bitsPerSecond)
		fmt.Fprintf(&commands, "qdisc add dev lo parent %s bfifo limit %.0f\n", class, max(1500, bitsPerSecond/8*backhaulQueueTime.Seconds()))
		for destination := range p.siteCount {
			if destination != source {
				fmt.Fprintf(&commands, "filter add dev lo parent %s protocol ip prio 1 u32 match ip protocol 17 0xff match ip src %s match ip dst %s flowid %s\n",
					handle, p.getSiteRange(source), p.getSiteRange(destination), class)
			}
		}
	}
	_, err := runNetworkTool(ctx, commands.String(), "tc", "-batch", "-")
	return err
}

// BackhaulUsage holds the counters of all backhauls. Bytes include the Ethernet, IP and UDP headers.
type BackhaulUsage struct {
	ByteCount, SentCount, DropCount int64
	Time                            time.Time
}

// MeasureBackhauls reads the counters of the queues.
func (*Cluster) MeasureBackhauls(ctx context.Context) (BackhaulUsage, error) {
	output, err := runNetworkTool(ctx, "", "tc", "-statistics", "-json", "qdisc", "show", "dev", "lo")
	usage := BackhaulUsage{Time: time.Now()}
	if err != nil {
		return usage, err
	}
	var queues []struct {
		Kind    string `json:"kind"`
		Bytes   int64  `json:"bytes"`
		Packets int64  `json:"packets"`
		Drops   int64  `json:"drops"`
	}
	err = json.Unmarshal(output, &queues)
	if err != nil {
		return usage, fmt.Errorf("parse the output of tc: %w", err)
	}
	for _, queue := range queues {
		if queue.Kind == "bfifo" {
			usage.ByteCount, usage.SentCount, usage.DropCount = usage.ByteCount+queue.Bytes, usage.SentCount+queue.Packets, usage.DropCount+queue.Drops
		}
	}
	return usage, nil
}

// BackhaulLoad is the mean load of one backhaul.
type BackhaulLoad struct {
	MegabitsPerSecond float64 `json:"mbit_per_s"`
	DropPercent       float64 `json:"dropped_percent"`
}

// GetBackhaulLoad returns the load between two results of MeasureBackhauls.
func (c *Cluster) GetBackhaulLoad(first, last BackhaulUsage) BackhaulLoad {
	dropCount := float64(last.DropCount - first.DropCount)
	return BackhaulLoad{
		MegabitsPerSecond: 8e-6 * float64(last.ByteCount-first.ByteCount) / last.Time.Sub(first.Time).Seconds() / float64(c.addresses.siteCount),
		DropPercent:       100 * dropCount / max(1, dropCount+float64(last.SentCount-first.SentCount)),
	}
}
