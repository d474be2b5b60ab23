package sheet

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSenderOfTheDayStoresTheQuestionAboutAnEarlyClock(t *testing.T) {
	// The sender's clock starts at noon.
	for delay, expectedSum := range map[time.Duration]string{time.Hour: "5 undecided", 12*time.Hour - maxClockSkew: "5", 13 * time.Hour: "5"} {
		synctest.Test(t, func(t *testing.T) {
			s := newScript(t)
			go s.service.RunClockChecks(t.Context())
			s.runLines("send A=5")
			time.Sleep(delay + time.Second)
			s.runLines("node day2\nsend B=3000 add")
			time.Sleep(3 * clockCheckInterval)
			synctest.Wait()
			s.runLines("sum day1 -> " + expectedSum)
		})
	}
}
