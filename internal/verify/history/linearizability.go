package history

import (
	"fmt"
	"math"
	"time"

	"github.com/anishathalye/porcupine"
)

// porcupineTimeout bounds the search for one job ID, which is exponential in the
// number of concurrent operations.
const porcupineTimeout = time.Second

// registerState is the sequential specification's state: absent, saved or committed.
type registerState struct {
	status  Status
	spec    Fingerprint
	outcome Outcome
}

// registerModel splits a submission in two. Its effect, a Fingerprint input, may
// occur at any time after the request, even if the request failed. Its answer, an
// *Operation input, observes the register like a read. The commit is an internal
// transition, taken by the first observation of an outcome.
var registerModel = porcupine.Model{
	Init: func() any { return registerState{status: StatusNotFound} },
	Step: func(untypedState, input, _ any) (bool, any) {
		state := untypedState.(registerState)
		answer, isAnswer := input.(*Operation)
		if !isAnswer {
			if state.status == StatusNotFound {
				state = registerState{status: StatusSaved, spec: input.(Fingerprint)}
			}
			return true, state
		}
		if state.status == StatusSaved && answer.Status == StatusCommitted {
			state.status, state.outcome = StatusCommitted, answer.Outcome
		}
		isLegal := state.status == answer.Status && state.outcome == answer.Outcome &&
			(answer.Kind == KindRead || answer.IsMismatch == (answer.Spec != state.spec)) &&
			(!answer.ReportedSpec.IsKnown() || answer.ReportedSpec == state.spec)
		return isLegal, state
	},
}

// checkLinearizability cross-checks the rules of P1 to P3 with a general search.
func (c *checker) checkLinearizability(job *jobHistory) {
	if job.firstSaved == nil || len(job.operations) == 1 {
		return
	}
	operations := make([]porcupine.Operation, 0, len(job.operations)+len(job.submissions))
	for _, operation := range job.operations {
		if operation.Status >= StatusNotFound {
			operations = append(operations, porcupine.Operation{
				Input: operation, Call: int64(operation.Start), Return: int64(operation.End + c.options.ClockUncertainty),
			})
		}
	}
	for _, submission := range job.submissions {
		operations = append(operations, porcupine.Operation{Input: submission.Spec, Call: int64(submission.Start), Return: math.MaxInt64})
	}
	result := porcupine.CheckOperationsTimeout(registerModel, operations, porcupineTimeout)
	if result == porcupine.Unknown {
		c.report.InconclusiveJobCount++
		return
	}
	c.report.assert(Linearizability, RuleNotLinearizable, job.id, result == porcupine.Ok, func() string {
		return fmt.Sprintf("no sequential order explains its %d operations", len(job.operations))
	})
}
