package api

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node/admission"
	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
)

var testAdministrator = identity.NewAdministrator()

type fakeOperations struct {
	failures     []model.ShardFailure
	silent       []*model.Member
	amendments   []membership.Amendment
	incompatible []admission.IncompatibleDevice
}

func makeMember(id byte) *model.Member {
	return &model.Member{Peer: model.Peer{Device: model.DeviceID{id}}}
}

// ListPage returns one job per page.
func (d *fakeDevice) ListPage(_ context.Context, _ model.ListFilter, from model.JobKey) (page model.ListPage, _ error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if from != (model.JobKey{}) {
		return model.ListPage{Jobs: []model.ListedJob{{ID: "second"}}, Failures: d.operations.failures}, nil
	}
	outcome := &model.Outcome{OutputRef: model.MakeBlobRef([]byte("x")), Output: []byte("x")}
	return model.ListPage{Jobs: []model.ListedJob{{ID: "first", Outcome: outcome}}, Next: model.JobKey{7}}, nil
}

func (*fakeDevice) Describe(context.Context, string) (model.JobDescription, error) {
	report := &model.JobReport{IsVoter: true, LeaseMillis: 5, Takeovers: []model.Takeover{{HasLapsed: true}}}
	return model.JobDescription{Devices: []model.DeviceReport{{IsInGroup: true, Report: report}, {}}}, nil
}

func (*fakeDevice) GetAuthority() identity.Authority { return testAdministrator.GetAuthority() }

func (d *fakeDevice) SurveyMembers(context.Context) (survey membership.Survey, _ error) {
	d.update(func() {
		silent := slices.Clone(d.operations.silent)
		survey = membership.Survey{Epoch: 412, Running: []*model.Member{makeMember(1)}, Silent: silent, HasQuorum: len(silent) == 0}
	})
	return survey, nil
}

func (d *fakeDevice) Amend(_ context.Context, amendment membership.Amendment) error {
	d.update(func() { d.operations.amendments = append(d.operations.amendments, amendment) })
	return nil
}

func (f *fixture) requireAmendmentCount(expected int) {
	f.Helper()
	var count int
	f.device.update(func() { count = len(f.device.operations.amendments) })
	if count != expected {
		f.Fatalf("the device got %d amendments; expected %d", count, expected)
	}
}

func signCommand(t testing.TB, signer *identity.Administrator, command client.PolicyCommand) string {
	t.Helper()
	encoded, err := json.Marshal(command)
	requireNoError(t, err)
	body, err := json.Marshal(client.SignedCommand{Command: encoded, Signature: signer.SignCommand(encoded)})
	requireNoError(t, err)
	return string(body)
}

func TestPolicyCommandNeedsFreshAdministratorSignature(t *testing.T) {
	f := newFixture(t)
	makeCommand := func(generation uint32, devices ...string) client.PolicyCommand {
		return client.PolicyCommand{Challenge: f.server.challenge.get(), InviteGeneration: generation, Revoke: devices}
	}
	const path = "/v1/policy/commands"
	f.sendRequest("POST", path, `{}`, http.StatusForbidden)
	f.sendRequest("POST", path, signCommand(t, identity.NewAdministrator(), makeCommand(2)), http.StatusForbidden)
	f.sendRequest("POST", path, signCommand(t, testAdministrator, makeCommand(1)), http.StatusBadRequest)
	f.sendRequest("POST", path, signCommand(t, testAdministrator, makeCommand(math.MaxUint32)), http.StatusBadRequest)
	f.sendRequest("POST", path, signCommand(t, testAdministrator, makeCommand(0)), http.StatusBadRequest)
	f.sendRequest("POST", path, signCommand(t, testAdministrator, makeCommand(0, "0c41e7b2")), http.StatusBadRequest)
	f.sendRequest("POST", path, signCommand(t, testAdministrator, client.PolicyCommand{InviteGeneration: 2}), http.StatusForbidden)
	f.requireAmendmentCount(0)

	valid := signCommand(t, testAdministrator, makeCommand(0, model.DeviceID{2}.String()))
	newFixture(t).sendRequest("POST", path, valid, http.StatusForbidden)
	f.sendRequest("POST", path, valid, http.StatusOK)
	f.sendRequest("POST", path, valid, http.StatusForbidden)
	f.requireAmendmentCount(1)
}

func TestRecoveryRefusesUnsafeOrUselessSteps(t *testing.T) {
	f := newFixture(t)
	f.device.update(func() { f.device.operations.silent = []*model.Member{makeMember(2), makeMember(3)} })
	if plan := f.sendRequest("GET", "/v1/recovery", "", http.StatusOK); !strings.Contains(string(plan.body), `"step":"severe"`) {
		t.Errorf("plan is %s; expected the severe step", plan.body)
	}
	for _, abandoned := range [][]model.DeviceID{nil, {{2}}, {{1}, {2}, {3}}} {
		if _, err := f.client.Recover(t.Context(), client.Recovery{Abandon: formatDeviceIDs(abandoned)}); !errors.Is(err, client.CodeInvalidRequest) {
			t.Errorf("abandoning %v gave error %v; expected a refusal", abandoned, err)
		}
	}
	f.requireAmendmentCount(0)
	_, err := f.client.Recover(t.Context(), client.Recovery{Abandon: formatDeviceIDs([]model.DeviceID{{2}, {3}})})
	requireNoError(t, err)
	f.requireAmendmentCount(1)
}

func TestListingFailsLoudlyUnlessPartial(t *testing.T) {
	f := newFixture(t)
	listJobs := func() (ids []string, _ error) {
		for job, err := range f.client.ListJobs(t.Context(), client.ListOptions{}) {
			if err != nil {
				return ids, err
			}
			ids = append(ids, job.ID)
		}
		return ids, nil
	}
	if ids, err := listJobs(); err != nil || !slices.Equal(ids, []string{"first", "second"}) {
		t.Errorf("listed %q with error %v; expected both pages", ids, err)
	}
	f.device.update(func() {
		f.device.operations.failures = []model.ShardFailure{{Shard: 9, Cause: model.CauseShardBlocked, AwaitedDevices: []model.DeviceID{{2}}}}
	})
	if _, err := listJobs(); !errors.Is(err, client.CodeShardBlocked) {
		t.Errorf("error is %v; expected a blocked shard", err)
	}
	page := f.sendRequest("GET", "/v1/jobs?partial=true&cursor=07"+strings.Repeat("0", 30), "", http.StatusOK)
	if !strings.Contains(string(page.body), `"shard":9,"code":"shard_blocked"`) {
		t.Errorf("page is %s; expected the failed shard", page.body)
	}
	for _, query := range []string{"cursor=07", "outputs=maybe", "prefix=%zz", "prefix=a;b", "prefix=" + strings.Repeat("a", 257)} {
		f.sendRequest("GET", "/v1/jobs?"+query, "", http.StatusBadRequest)
	}
}

func TestGuestCannotListOrAdminister(t *testing.T) {
	f := newFixture(t)
	f.token = signGuestToken(f.token, time.Now().Add(time.Hour))
	for _, operation := range []string{"GET /v1/jobs", "GET /v1/policy", "POST /v1/policy/commands", "GET /v1/recovery", "POST /v1/recovery"} {
		method, path, _ := strings.Cut(operation, " ")
		f.sendRequest(method, path, "{}", http.StatusForbidden)
	}
	f.requireAmendmentCount(0)
}
