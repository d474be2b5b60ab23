package api

import (
	"fmt"
	"strconv"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/node/reachability"
	"cepheid.example/ceres/internal/node/transport"
)

const remedyBlockedPath = "let UDP traffic to the mesh port pass between all devices: check firewalls, routes, NAT and the access point's client isolation"

// diagnoseNetwork reports the checks of the direct paths that have failed, and the --peer names that do not resolve.
func diagnoseNetwork(status *node.Status, view node.View) (problems []client.Problem) {
	paths := &status.Paths
	addProblem := func(code string, result reachability.Result, isError bool, cause, remedy string) {
		if len(result.Failed) == 0 {
			return
		}
		const maxLabelCount = 3
		labels := labelDevices(result.Failed[:min(len(result.Failed), maxLabelCount)], view)
		if len(result.Failed) > maxLabelCount {
			labels = append(labels, "...")
		}
		peers := fmt.Sprintf("%d of %d probed devices (%s)", len(result.Failed), result.GetTestedCount(), strings.Join(labels, ", "))
		problem := client.Problem{Code: code, Severity: client.SeverityWarning, Cause: peers + " " + cause, Remedy: remedy}
		if isError {
			problem.Severity = client.SeverityError
		}
		problems = append(problems, problem)
	}
	cause, remedy := "do not answer this device, although the mesh counts them as present", remedyBlockedPath
	if paths.IsIsolated {
		cause, remedy = cause+", so it saves and runs nothing", remedy+"; until then, `ceres submit --queue` keeps jobs on this device"
	}
	addProblem("peers_unreachable", paths.RoundTrip, paths.IsIsolated, cause, remedy)
	cause = fmt.Sprintf("answer small UDP packets but not those of %d bytes", transport.MaxDatagramSize)
	if paths.DropsFullSize() {
		cause += fmt.Sprintf(", so this device's traffic is split into pieces of %d bytes, which is slower", transport.MaxPieceSize)
	}
	addProblem("large_packets_dropped", paths.FullSize, false, cause, "raise the MTU of the link or tunnel between them to 1280, or let it carry IP fragments")
	remedy = "start the node with an --advertise address that all devices can reach, or without --advertise"
	if observed := paths.ObservedAddress.String(); observed != status.Address {
		remedy = fmt.Sprintf("they see this device as %s; forward the mesh port if that is a NAT, and %s", observed, remedy)
	}
	addProblem("address_unreachable", paths.ListedAddress, paths.IsAddressUnreachable(),
		fmt.Sprintf("answer this device but cannot reach its advertised address %s, so they cannot contact it first", status.Address), remedy)
	if len(status.LookupFailures) > 0 {
		problems = append(problems, client.Problem{
			Code: "peer_unresolved", Severity: client.SeverityWarning, Cause: strings.Join(status.LookupFailures, "; "),
			Remedy: "pass the IP address with --peer; names need a DNS server or an entry in the hosts file",
		})
	}
	return problems
}

// diagnoseCongestion names the limits on this device's load. Without a majority they decide nothing.
func diagnoseCongestion(status *node.Status) []client.Problem {
	var limits []string
	if status.RateLimit > 0 {
		limits = append(limits, strconv.FormatFloat(status.RateLimit, 'f', -1, 64)+" jobs and reads a second")
	}
	if status.JobLimit > 0 {
		limits = append(limits, fmt.Sprintf("%d unsaved jobs at a time", status.JobLimit))
	}
	if len(limits) == 0 || !status.HasMajority {
		return nil
	}
	return []client.Problem{{
		Code: "load_limited", Severity: client.SeverityWarning,
		Cause:  "the mesh is congested, so this device refuses more than " + strings.Join(limits, " or "),
		Remedy: "submit less, repeat refused jobs later or use `ceres submit --queue`; if it lasts, check the links between the sites",
	}}
}
