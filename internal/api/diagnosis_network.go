package api

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/node/reachability"
	"cepheid.example/ceres/internal/node/routing"
	"cepheid.example/ceres/internal/node/transport"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	maxLabelCount     = 3
	remedyBlockedPath = "let UDP traffic to the mesh port pass between this device and any member that reaches them: check firewalls and routes"
	remedyOpenDevice  = "give two devices an address that all sites can reach, or forward the mesh port to them and pass --advertise"
)

// describePath returns the values of client.Peer.Path and RelayID.
func describePath(device model.DeviceID, relays map[model.DeviceID]model.DeviceID) (path client.Path, relayID string) {
	switch relay, isIndirect := relays[device]; {
	case !isIndirect:
		return client.PathDirect, ""
	case relay == model.DeviceID{}:
		return client.PathNone, ""
	default:
		return client.PathRelayed, relay.String()
	}
}

// diagnoseRelays reports a mesh that works, but that one failure or one new public address would split.
func diagnoseRelays(report *routing.Report, view node.View) (problems []client.Problem) {
	if report.DependentCount > 0 {
		problems = append(problems, client.Problem{
			Code: "single_relay", Severity: client.SeverityWarning,
			Cause: fmt.Sprintf("this device reaches %d members only through the relay %s, so it loses them if that stops",
				report.DependentCount, labelDevices([]model.DeviceID{report.SoleRelay}, view)[0]),
			Remedy: "run a second node beside that relay, on the same networks",
		})
	}
	if report.IsUDPBlocked {
		problems = append(problems, client.Problem{
			Code: "udp_blocked", Severity: client.SeverityWarning,
			Cause:  "UDP does not pass, so this device reaches its relays over TCP, which is slower under loss",
			Remedy: "let the router pass outgoing UDP and its replies",
		})
	}
	if report.LacksOpenDevice {
		problems = append(problems, client.Problem{
			Code: "no_reachable_device", Severity: client.SeverityWarning,
			Cause:  "every member is behind a NAT, so a site that restarts or gets a new public address cannot contact the others",
			Remedy: remedyOpenDevice,
		})
	}
	return problems
}

// diagnoseShutOut is the other side of not_member and peers_unreachable.
func diagnoseShutOut(applicants []reachability.Applicant) []client.Problem {
	if len(applicants) == 0 {
		return nil
	}
	var causes []string
	for _, applicant := range applicants[:min(len(applicants), maxLabelCount)] {
		causes = append(causes, fmt.Sprintf("%.8s at %s %s", applicant.Member.Device, applicant.Member.Address, [...]string{
			reachability.RequestHello:    "receives no reply",
			reachability.RequestIsolated: "reaches no majority",
			reachability.RequestJoin:     "has not been admitted",
		}[applicant.Kind]))
	}
	return []client.Problem{{
		Code: "devices_shut_out", Severity: client.SeverityWarning,
		Cause:  fmt.Sprintf("running devices that keep asking to join: %d (%s)", len(applicants), strings.Join(causes, "; ")),
		Remedy: "`ceres peers` lists them; unless they are only queued after a mass start, run `ceres doctor` there, and let UDP traffic to their mesh ports pass",
	}}
}

// diagnoseNetwork reports the checks of the paths that have failed, and the --peer names that do not resolve.
func diagnoseNetwork(status *node.Status, view node.View) (problems []client.Problem) {
	paths := &status.Paths
	addProblem := func(code string, result reachability.Result, isError bool, cause, remedy string) {
		if len(result.Failed) == 0 {
			return
		}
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
	cause, remedy := "do not answer this device directly or through a relay, although the mesh counts them as present", remedyBlockedPath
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
	if observed := paths.ObservedAddress; observed.IsValid() && observed.String() != status.Address {
		remedy = fmt.Sprintf("they see this device as %s; forward the mesh port if that is a NAT, and %s", observed, remedy)
	}
	addProblem("address_unreachable", paths.ListedAddress, false,
		fmt.Sprintf("answer this device but cannot reach its advertised address %s, so first contacts need a relay", status.Address), remedy)
	problems = slices.Concat(problems, diagnoseRelays(&status.Routing, view), diagnoseShutOut(status.ShutOutDevices))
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
