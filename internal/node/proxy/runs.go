package proxy

import (
	"errors"
	"fmt"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// SelectOffer returns the workers that may run other devices' jobs: those of a trusted device in the member's site.
func SelectOffer(ping *wire.ProxyPing, pong *wire.ProxyPong) model.WorkerOffer {
	if pong.IsGuest || !pong.IsNear {
		return model.WorkerOffer{}
	}
	return ping.Worker
}

// EncodeRun returns the response to wire.ProxyRun for a result of machine.Host.Execute.
func EncodeRun(outcome *model.Outcome, err error) []byte {
	response := &wire.ProxyResponse{}
	switch unconfirmed, isUnconfirmed := errors.AsType[*machine.UnconfirmedFailureError](err); {
	case isUnconfirmed:
		response.Run = &wire.AttachedRun{Outcome: *unconfirmed.Outcome, IsUnconfirmed: true, NeedsWitness: unconfirmed.NeedsWitness}
	case err == nil:
		response.Run = &wire.AttachedRun{Outcome: *outcome}
	default:
		response.Failure, response.FailureText = 1, err.Error()
	}
	return wire.ProxyResponseFormat.Append(nil, response)
}

// DecodeRun reverses EncodeRun. The device may be a guest, so it returns only an outcome that a sandbox could have had.
// That gets executionID, by which runs are sampled.
func DecodeRun(encoded []byte, executionID [16]byte) (*model.Outcome, error) {
	response, err := wire.ProxyResponseFormat.Decode(encoded)
	if err != nil {
		return nil, err
	} else if response.Run == nil {
		return nil, fmt.Errorf("the attached device has failed: %.200s", response.FailureText)
	}
	outcome := &response.Run.Outcome
	outcome.ExecutionID, outcome.Verifier, outcome.Sequence = executionID, model.DeviceID{}, 0
	switch ref := outcome.OutputRef; {
	case ref.IsInline() && model.MakeBlobRef(outcome.Output) != ref, !ref.IsInline() && len(outcome.Output) > 0,
		ref.Size > model.MaxOutputSize, len(outcome.Stderr) > model.MaxStderrSize:
		return nil, fmt.Errorf("the outcome of the attached device has an invalid output of %d bytes", ref.Size)
	case response.Run.IsUnconfirmed && ref.IsInline():
		return nil, &machine.UnconfirmedFailureError{Outcome: outcome, NeedsWitness: response.Run.NeedsWitness}
	case response.Run.IsUnconfirmed:
		return nil, errors.New("the attached device has failed after a large output")
	}
	return outcome, nil
}
