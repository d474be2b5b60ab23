package scheduler

import (
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
)

const (
	// maxByteTime is that of about 1 Mbit/s, the slowest uplink that is assumed without evidence.
	maxByteTime = 8 * time.Microsecond
	// maxSmallByteTime, a sixteenth of that rate, bounds what evidence can show.
	maxSmallByteTime = 16 * maxByteTime
)

// uplink is this device's estimate of its time to send one byte. Large uploads, small ones and dispatches all
// add their samples to it, so what one of them has learned holds for the others.
type uplink struct {
	// boundByteTime is the most that a byte takes by the latest evidence. It decides what may be saved or repeated.
	boundByteTime time.Duration
	// meanByteTime is smoothed over the transfers that were too large for latency to matter. It predicts waits.
	meanByteTime time.Duration
}

func makeUplink() uplink {
	return uplink{boundByteTime: maxByteTime, meanByteTime: machine.ByteTransferTime}
}

// recordBound follows a transfer of size bytes whose duration may have been all latency.
func (u *uplink) recordBound(size int64, elapsed time.Duration) {
	u.boundByteTime = max(1, min(u.boundByteTime, elapsed/time.Duration(size)))
}

// recordTransfer follows one that has waited for the uplink.
func (u *uplink) recordTransfer(size int64, elapsed time.Duration) {
	u.boundByteTime = max(1, min(maxSmallByteTime, elapsed/time.Duration(size)))
}

// recordLargeTransfer follows a large one, which has shared the uplink with others of totalSize bytes in all.
func (u *uplink) recordLargeTransfer(size, totalSize int64, elapsed time.Duration) {
	u.recordTransfer(size, elapsed)
	u.meanByteTime = max(1, min(maxByteTime, u.meanByteTime+(elapsed/time.Duration(totalSize)-u.meanByteTime)/4))
}
