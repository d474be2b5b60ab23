package node

import (
	"cmp"
	"math"
	"strings"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

func (d *driver) makeOrigin(submission *Submission, now time.Time) model.Origin {
	return model.Origin{
		Device: d.process.Device, DeviceName: d.node.config.Name,
		UnixSeconds: uint32(min(max(cmp.Or(submission.Time, now).Unix(), 0), math.MaxUint32)),
		FileName:    TrimFileName(submission.FileName),
	}
}

// TrimFileName returns name as an origin records it: valid UTF-8 of at most model.MaxFileNameSize bytes.
func TrimFileName(name string) string {
	name = strings.ToValidUTF8(name, "\ufffd")
	return strings.ToValidUTF8(name[:min(len(name), model.MaxFileNameSize)], "")
}
