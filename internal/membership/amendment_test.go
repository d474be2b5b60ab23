package membership

import (
	"testing"

	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/placement"
)

func TestSevereRecoverySeparatesBranches(t *testing.T) {
	abandonBefore := func(epoch model.Epoch, devices ...model.DeviceID) model.Policy {
		return model.Policy{AbandonedBefore: epoch, AbandonedDevices: devices}
	}
	first, second := model.DeviceID{1}, model.DeviceID{2}
	for name, test := range map[string]struct {
		ours, theirs model.Policy
		expected     bool
	}{
		"no recovery":                    {model.Policy{}, model.Policy{}, false},
		"the same recovery":              {abandonBefore(5, first), abandonBefore(5, first), false},
		"a recovery after our view":      {abandonBefore(5, first), abandonBefore(11, first, second), false},
		"they lack our recovery":         {abandonBefore(5, first), model.Policy{}, true},
		"our view went on without it":    {model.Policy{}, abandonBefore(10, first), true},
		"each side abandoned the other":  {abandonBefore(5, first), abandonBefore(5, second), true},
		"only their own, later recovery": {abandonBefore(5, first), abandonBefore(20, second), true},
	} {
		if actual := isOtherBranch(&placement.View{Epoch: 10, Policy: test.ours}, &model.Snapshot{Epoch: 400, Policy: test.theirs}); actual != test.expected {
			t.Errorf("%s: isOtherBranch is %t; expected %t", name, actual, test.expected)
		}
	}
}
