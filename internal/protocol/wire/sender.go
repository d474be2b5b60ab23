package wire

import (
	"math"

	"cepheid.example/ceres/internal/protocol/model"
)

// envelopeContext is what the receiver of an envelope knows before its message, which the message need not repeat.
type envelopeContext struct {
	sender *model.Peer // as the transport has authenticated it; nil for a stored value
	epoch  model.Epoch
}

// codeBallot codes, in an envelope, a ballot of the sender in the envelope's epoch as its round alone.
func codeBallot(c *coder, ballot *model.Ballot) {
	if c.sender == nil {
		codeStoredBallot(c, ballot)
		return
	}
	const zeroBallot, otherBallot, firstOwnRound = 0, 1, 2
	own := model.Ballot{Epoch: c.epoch, Round: ballot.Round, Device: c.sender.Device, Incarnation: c.sender.Incarnation}
	form := uint64(otherBallot)
	if ballot.Epoch == 0 {
		form = zeroBallot
	} else if *ballot == own && own.Round <= math.MaxUint64-firstOwnRound {
		form = firstOwnRound + own.Round
	}
	codeUint(c, &form)
	codeIf(c, form == otherBallot, ballot, codeStoredBallot)
	if c.isDecoding && form >= firstOwnRound {
		c.require(own.Epoch != 0, "a view for the sender's ballot")
		own.Round = form - firstOwnRound
		*ballot = own
	}
}

// maxRehashedOutputSize bounds the time that both ends spend on omitting a digest.
const maxRehashedOutputSize = 1 << 10

// codeOutcomeOmissions codes, in an envelope, whether the sender is the worker and whether the receiver computes OutputRef.
// Only the worker omits that, so that repair and listings do not hash every output.
func codeOutcomeOmissions(c *coder, outcome *model.Outcome) (omitsWorker, omitsOutputRef bool) {
	if c.sender == nil {
		return false, false
	}
	omitsWorker = !c.isDecoding && outcome.Worker == c.sender.Device
	omitsOutputRef = omitsWorker && len(outcome.Output) <= maxRehashedOutputSize && outcome.OutputRef == model.MakeBlobRef(outcome.Output)
	codeFlags(c, &omitsWorker, &omitsOutputRef)
	return omitsWorker, omitsOutputRef
}
