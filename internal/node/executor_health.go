package node

import (
	"fmt"
	"sync"
	"time"

	"cepheid.example/ceres/internal/node/sandbox"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxSpeedAttempts allows for a passing shortage of memory or processes at start.
	maxSpeedAttempts = 3
	// The status reports minReportedFailures or more failures that are at most failureWindow apart.
	minReportedFailures = 3
	failureWindow       = time.Minute
)

// executorFailureLog summarizes the recent failures of this device's sandbox.
type executorFailureLog struct {
	mutex    sync.Mutex
	count    int
	latest   error
	latestAt time.Duration
}

func (l *executorFailureLog) addFailure(now time.Duration, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now-l.latestAt > failureWindow {
		l.count = 0
	}
	l.count, l.latest, l.latestAt = l.count+1, err, now
}

func (l *executorFailureLog) getRepeatedFailure(now time.Duration) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.count < minReportedFailures || now-l.latestAt > failureWindow {
		return nil
	}
	return fmt.Errorf("%d executions have failed on this device; the latest: %w", l.count, l.latest)
}

// measureWorker sets the Speed and Platform of self. After a failure both stay 0, and the device runs jobs only as a last resort.
func (d *driver) measureWorker(self *model.Member) {
	for range maxSpeedAttempts {
		speed, err := d.sandbox.MeasureSpeed(d.context)
		if err == nil {
			self.Speed, self.Platform = applyCPUQuota(speed, readCPUQuota()), sandbox.ComputePlatform(speed)
			return
		}
		d.node.logger.Warn("cannot measure the speed of the sandbox", "error", err)
		d.executorFailures.addFailure(d.getTime(), err)
	}
}
