package outbox

import (
	"context"
	"strconv"
	"testing"

	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

// refusingDevice refuses the IDs in isRefused with RefusalJobInProgress.
type refusingDevice struct {
	*fakeDevice
	isRefused map[string]bool
}

func (d refusingDevice) Submit(ctx context.Context, submission node.Submission) (model.Answer, model.Spec, error) {
	if d.isRefused[submission.ID] {
		return model.MakeRefusal(model.RefusalJobInProgress), model.Spec{}, nil
	}
	return d.fakeDevice.Submit(ctx, submission)
}

func TestJobInProgressDoesNotDelayOtherEntries(t *testing.T) {
	const entryCount = 20
	device := refusingDevice{newFakeDevice(), map[string]bool{}}
	outbox := openOutbox(t, t.TempDir(), device)
	for index := range entryCount {
		id := strconv.Itoa(index)
		device.isRefused[id] = index%2 == 0
		addJobs(t, outbox, map[string]string{id: "input"})
	}
	outbox.flushEntries(t.Context(), selectAll)
	requireCounts(t, outbox, entryCount/2, 0)
}
