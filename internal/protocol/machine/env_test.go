package machine

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

type fakeDriver struct {
	Host
	Storage
	now   time.Duration
	sent  []uint64
	syncs []func()
}

func (d *fakeDriver) Now() time.Duration { return d.now }
func (d *fakeDriver) Sync(done func())   { d.syncs = append(d.syncs, done) }
func (d *fakeDriver) Send(_ *model.Peer, envelope wire.Envelope) {
	d.sent = append(d.sent, envelope.Message.(*wire.LoadQuery).SentAt)
}

func makeEnv() (*Env, *fakeDriver) {
	driver := &fakeDriver{}
	return &Env{Host: driver, Storage: driver, Self: &model.Member{}}, driver
}

func TestFenceHoldsOutputUntilItsSync(t *testing.T) {
	env, driver := makeEnv()
	for number := range uint64(3) {
		env.Send(&model.Peer{Device: model.DeviceID{1}}, &wire.LoadQuery{SentAt: number})
		env.Fence()
	}
	for index, finishSync := range driver.syncs {
		if expected := []uint64{0, 1, 2}[:index+1]; !slices.Equal(driver.sent, expected) {
			t.Errorf("sent %v after %d syncs; expected %v", driver.sent, index, expected)
		}
		finishSync()
	}
}

func TestHeldMessageIsNotSentUnderALaterIncarnation(t *testing.T) {
	env, driver := makeEnv()
	env.Fence()
	env.Send(&model.Peer{Device: model.DeviceID{1}}, &wire.LoadQuery{})
	env.Self = &model.Member{Peer: model.Peer{Incarnation: 2}}
	driver.syncs[0]()
	if len(driver.sent) != 0 {
		t.Errorf("sent %v; expected nothing", driver.sent)
	}
}

func TestTimersFireByDeadlineAndThenByStartOrder(t *testing.T) {
	env, driver := makeEnv()
	var timers [5]Timer
	var fired []int
	for index, delay := range []time.Duration{3, 2, 2, 1, 9} {
		env.StartTimer(&timers[index], delay, func() { fired = append(fired, index) })
	}
	timers[3].Stop()
	env.AdvanceTimer(&timers[0], 8, func() { t.Error("a later deadline replaced an earlier one") })
	driver.now = 3
	if deadline, _ := env.RunPending(nil); deadline != 9 || !slices.Equal(fired, []int{1, 2, 0}) {
		t.Errorf("fired %v with next deadline %d; expected [1 2 0] and 9", fired, deadline)
	}
}

func TestEstimatorFollowsSamplesAndBoundsOutliers(t *testing.T) {
	var estimator Estimator
	for range 100 {
		estimator.AddSample(60 * time.Millisecond)
	}
	if timeout := estimator.GetTimeout(); timeout != 75*time.Millisecond {
		t.Errorf("timeout %v after constant samples; expected 75ms", timeout)
	}
	estimator.AddSample(8 * time.Second)
	if estimator.GetTimeout() > 150*time.Millisecond {
		t.Errorf("timeout %v after one outlier; expected at most 150ms", estimator.GetTimeout())
	}
}
