package api

import (
	"errors"
	"fmt"
	"net/http"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/node/transport"
)

// memberPaths are the endpoints that change the view, or that describe one in order to change it.
var memberPaths = []string{"/v1/policy", "/v1/policy/commands", "/v1/recovery", "/v1/resize", "/v1/faulty-workers/{id}"}

var problemNoWorkers = client.Problem{
	Code: "no_workers", Severity: client.SeverityError,
	Cause: "no member has a worker, so saved jobs may never run; attached devices take them only where they can", Remedy: "start a member with --workers 1 or more",
}

// restrictToMembers makes an attached device refuse memberPaths before their handlers judge a view that it lacks.
func (s *Server) restrictToMembers(routes map[string]map[string]route) {
	for _, path := range memberPaths {
		for method, original := range routes[path] {
			routes[path][method] = route{original.role, func(writer http.ResponseWriter, request request) error {
				if s.config.Device.GetStatus().IsAttached {
					return node.ErrMemberOnly
				}
				return original.handle(writer, request)
			}}
		}
	}
}

func convertRole(status *node.Status) client.Role {
	if status.IsAttached {
		return client.RoleAttached
	}
	return client.RoleMember
}

func convertProxy(proxy *node.ProxyStatus) *client.Proxy {
	if proxy == nil {
		return nil
	}
	return &client.Proxy{DeviceID: proxy.Device.String(), Address: proxy.Address, Nearby: proxy.IsNear}
}

// diagnoseAttachment is diagnoseMesh for an attached device.
func diagnoseAttachment(status *node.Status) []client.Problem {
	const remedyQueue = "; until then, `ceres submit --queue` keeps jobs on this device"
	problem, proxy := client.Problem{Severity: client.SeverityError}, status.Proxy
	isExcluded := !status.HasMajority && status.IsExclusionRecent
	switch {
	case status.HasLeft:
		problem.Code, problem.Cause = "not_member", "this device has left the mesh, and no sum waits for it"
		problem.Remedy = "stop the node; it attaches again if it is restarted"
	case isExcluded && errors.Is(status.Exclusion, identity.ErrKeyRevoked):
		problem.Code, problem.Cause = "revoked", status.Exclusion.Error()
		problem.Remedy = "attach it again with another --data-dir and the current invite, and send the files of its outbox again"
	case isExcluded && errors.Is(status.Exclusion, identity.ErrInviteReplaced):
		problem.Code, problem.Cause = "invite_replaced", status.Exclusion.Error()
		problem.Remedy = "restart the node with --invite-file and the output of `ceres invite --role attached` or `ceres invite`; it keeps its outbox"
	case isExcluded && errors.Is(status.Exclusion, transport.ErrFeatureLevel):
		return nil // diagnoseUpgrade names the cause.
	case proxy == nil:
		problem.Code, problem.Cause = "no_proxy", "this attached device reaches no member, so it saves and reads nothing: "+status.JoinError
		problem.Remedy = "bring it in range of a running member; across routers, or with --no-discovery, " +
			"start the node with --peer HOST:PORT" + remedyQueue
	case !status.HasMajority:
		problem.Code = "no_majority"
		problem.Cause = fmt.Sprintf("no member in range has a majority of the field size %d, so nothing is saved or committed; attached devices do not count", status.FieldSize)
		problem.Remedy = fmt.Sprintf("start or reconnect members; `ceres status` on the member at %s names them%s", proxy.Address, remedyQueue)
	case !proxy.HasWorkers:
		problem = problemNoWorkers
	case !proxy.IsNear:
		problem.Code, problem.Severity = "distant_proxy", client.SeverityWarning
		problem.Cause = fmt.Sprintf("this device sends its requests through the member at %s, which is in another site", proxy.Address)
		problem.Remedy = "run two members in this site, or give this device their --site"
	default:
		return nil
	}
	return []client.Problem{problem}
}
