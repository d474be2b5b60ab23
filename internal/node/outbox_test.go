package node

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestOutboxSubmitsFromDiskReserve(t *testing.T) {
	t.Parallel()
	node := startMesh(t, 3).nodes[0]
	program := putProgram(t, node, "checksum")
	commitJobs(t, node, "job", 1)
	disk := node.driver.Load().disk
	for _, size := range []int{1, 1 << 20} {
		waitUntil(t, func() string {
			disk.mutex.Lock()
			disk.measuredAt, disk.freeSize = time.Now().Add(time.Hour), 0
			disk.mutex.Unlock()
			answer, _, err := node.Submit(AllowDiskReserve(t.Context()), makeSubmission(strconv.Itoa(size), program, make([]byte, size)))
			if err != nil || answer.Cause == model.CauseDiskFull {
				t.Fatalf("Submit of %d bytes returned the cause %v and the error %v", size, answer.Cause, err)
			}
			if answer.State != model.StateCommitted || !errors.Is(node.ClaimDiskSpace(1), ErrDiskFull) {
				return "the job is not committed, or the outbox may grow into the reserve"
			}
			return ""
		})
	}
}
