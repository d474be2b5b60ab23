package api

import (
	"fmt"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
)

// maxResendIDs bounds the job IDs in a status. The files that its problems name have all of them.
const maxResendIDs = 100

const forkCause = "some devices have had another history of this mesh, after a backup was restored or `ceres recover` ran out of its range"

// diagnoseHistory reports the forks that this device has won or lost, and the outcomes that a recovery has cost it.
func diagnoseHistory(status *node.Status) (problems []client.Problem) {
	if status.HasFork && status.HasMajority {
		problems = append(problems, client.Problem{
			Code: "fork", Severity: client.SeverityWarning, Cause: forkCause + "; this side goes on",
			Remedy: "have the crews of those devices send their jobs again; `ceres status` there lists them",
		})
	}
	for _, replica := range status.ForkedReplicas {
		problems = append(problems, client.Problem{
			Code: "fork", Severity: client.SeverityError,
			Cause: fmt.Sprintf("this device belonged to another history of the mesh, which was the smaller one and has stopped; its answers for %d jobs do not count%s",
				len(replica.JobIDs), quoteFirstIDs(replica.JobIDs)),
			Remedy: fmt.Sprintf("send the jobs in %s again, which is harmless for those that the mesh has, and repeat any revocation made on that side; then delete that file", replica.ListPath),
		})
	}
	if superseded := status.Superseded; superseded.Count > 0 {
		problems = append(problems, client.Problem{
			Code: "superseded", Severity: client.SeverityError,
			Cause:  fmt.Sprintf("after `ceres recover`, the mesh has committed other outcomes for %d jobs that this device held%s", superseded.Count, quoteFirstIDs(superseded.JobIDs)),
			Remedy: fmt.Sprintf("the mesh's outcomes count; check any decision that used the earlier ones in %s, and then delete that directory", superseded.Directory),
		})
	}
	return problems
}

func quoteFirstIDs(ids []string) string {
	const maxCount = 3
	switch {
	case len(ids) == 0:
		return ""
	case len(ids) > maxCount:
		return fmt.Sprintf(", among them %q", ids[:maxCount])
	}
	return fmt.Sprintf(": %q", ids)
}

// listResendIDs returns the first job IDs whose answers a lost fork has voided.
func listResendIDs(status *node.Status) []string {
	ids := []string{}
	for _, replica := range status.ForkedReplicas {
		ids = append(ids, replica.JobIDs[:min(len(replica.JobIDs), maxResendIDs-len(ids))]...)
	}
	return ids
}
