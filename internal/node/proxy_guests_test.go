package node

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// openGuestPolicy leaves only the checks that the proxy makes by itself.
type openGuestPolicy struct{ GuestPolicy }

func (openGuestPolicy) CheckSubmission(context.Context, *model.Job, func() ([]byte, error)) error {
	return nil
}

func (openGuestPolicy) MayRun(*model.Job) bool { return true }

func (openGuestPolicy) MayRead(id string) bool { return id != "hidden" }

func TestProxyGivesAGuestNoBlobForItsDigest(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 1)
	member, config := mesh.nodes[0], mesh.makeConfig("guest")
	member.SetGuestPolicy(openGuestPolicy{})
	administrator, err := identity.LoadAdministrator(member.directory.GetPath(identity.AdministratorFileName))
	requireNoError(t, err)
	config.Invite = administrator.IssueGuestInvite(identity.FirstGeneration).Encode()
	guest := mesh.startNode(config)
	a := guest.driver.Load().attachment

	input := bytes.Repeat([]byte("private "), model.MaxInlineSize)
	answer, spec, err := member.Submit(t.Context(), makeSubmission("hidden", putProgram(t, member, "checksum"), input))
	requireNoError(t, err)
	defer member.driver.Load().blobs.Pin(spec.Input)()

	shared := model.Spec{Program: spec.Program, Input: model.MakeBlobRef(nil), Parameters: (&model.ParameterValues{SharedInputs: []model.BlobRef{spec.Input}}).Encode()}
	answer.Outcome = new(*answer.Outcome) // The core still reads the original.
	answer.Outcome.OutputRef = spec.Input
	for name, test := range map[string]struct {
		request  wire.ProxyRequest
		expected error
	}{
		"input":        {wire.ProxyRequest{Job: model.Job{ID: "copy", Spec: spec}, Proofs: []model.Digest{spec.Input.Digest}}, ErrProxyFailed},
		"shared input": {wire.ProxyRequest{Job: model.Job{ID: "copy", Spec: shared}}, ErrProxyFailed},
		"output":       {wire.ProxyRequest{Operation: wire.ProxyFetchOutput, Job: model.Job{ID: "unknown"}, Answer: answer}, ErrOutputUnavailable},
		"hidden job":   {wire.ProxyRequest{Operation: wire.ProxyFetchOutput, Job: model.Job{ID: "hidden"}}, ErrForbidden},
		"query":        {wire.ProxyRequest{Operation: wire.ProxyQueryAttached}, ErrForbidden},
	} {
		if _, err := a.forward(t.Context(), test.request, 0, nil); !errors.Is(err, test.expected) {
			t.Errorf("%s: the error is %v; expected %v", name, err, test.expected)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	proxy, _ := a.client.GetProxy()
	if _, err := a.receiveBlob(ctx, spec.Input, proxy); err == nil {
		t.Error("the guest has fetched a blob that no call has offered; expected an error")
	}
	member.driver.Load().offerBlob(t.Context(), &a.process, spec.Input)
	_, err = a.receiveBlob(t.Context(), spec.Input, proxy)
	requireNoError(t, err)
	view, err := guest.ReadView(t.Context())
	if err != nil || view.Policy.RenewalSecret+guest.GetView().Policy.RenewalSecret != "" || member.GetView().Policy.RenewalSecret == "" {
		t.Errorf("the guest has the policy %+v and the error %v; expected a secret on the member alone", view.Policy, err)
	}
}
