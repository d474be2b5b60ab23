package node

import (
	"encoding/json"
	"os"

	"cepheid.example/ceres/internal/node/atomicfile"
	"cepheid.example/ceres/internal/protocol/placement"
)

// verdictName is the file that holds the model.FaultyWorker which lists this device, under any of its IDs.
const verdictName = "faulty"

func (d *driver) loadVerdict() {
	if content, err := os.ReadFile(d.node.directory.GetPath(verdictName)); err == nil && json.Unmarshal(content, &d.verdict) != nil {
		d.verdict = nil
	}
}

// trackVerdict lists this device again if a fork or a damaged store has given it a new ID (O5). A copy has another key.
func (d *driver) trackVerdict(view *placement.View) {
	path := d.node.directory.GetPath(verdictName)
	var err error
	switch index, isListed := view.Policy.FindFaultyWorker(d.device.ID); {
	case isListed && (d.verdict == nil || d.verdict.Device != d.device.ID):
		d.verdict = new(view.Policy.FaultyWorkers[index])
		content, _ := json.Marshal(d.verdict) // cannot fail for these field types
		err = atomicfile.Write(path, content)
	case isListed || d.verdict == nil:
	case d.verdict.Device != d.device.ID && d.verdict.Device.GetKeyFingerprint() == d.device.ID.GetKeyFingerprint():
		jobID := d.verdict.JobID
		d.loop.post(func() { d.core.ReportOwnFault(jobID) })
	default:
		d.verdict, err = nil, os.Remove(path)
	}
	if err != nil {
		d.node.logger.Warn("cannot record whether this device is a faulty worker", "error", err)
	}
}
