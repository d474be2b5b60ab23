package machine

import (
	"testing"
	"time"
)

func TestSecondCopiesEndAtAQueueAndResumeOnALongerRoute(t *testing.T) {
	env, driver := makeEnv()
	driver.now = time.Hour
	requireCopies := func(roundTrip time.Duration, expected bool) {
		t.Helper()
		for range 32 {
			env.RoundTrip.AddSample(roundTrip)
		}
		if actual := env.ClaimRedundancy(1); actual != expected {
			t.Errorf("ClaimRedundancy is %t at a round trip of %v and a minimum of %v; expected %t", actual, roundTrip, env.RoundTrip.GetMinimum(), expected)
		}
	}
	requireCopies(50*time.Millisecond, true)
	requireCopies(90*time.Millisecond, true)
	requireCopies(200*time.Millisecond, false)
	env.RoundTrip.StartMinimumWindow()
	requireCopies(200*time.Millisecond, false)
	env.RoundTrip.StartMinimumWindow()
	requireCopies(200*time.Millisecond, true)
}
