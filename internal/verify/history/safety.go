package history

import (
	"fmt"
	"slices"
)

// checkReceipts requires a valid receipt with each submission answered "saved",
// and one group per epoch in all of the job's receipts.
func (c *checker) checkReceipts(job *jobHistory) {
	var earlier []*Receipt
	for _, operation := range job.operations {
		isRequired := operation.Kind == KindSubmit && operation.Status == StatusSaved && !operation.IsMismatch
		if operation.Receipt == nil && !isRequired {
			continue
		}
		defect := c.findReceiptDefect(operation.Receipt, earlier)
		c.report.assert(P1, RuleInvalidReceipt, job.id, defect == "", func() string { return fmt.Sprintf("%v: %s", operation, defect) })
		if defect == "" && !slices.ContainsFunc(earlier, func(r *Receipt) bool { return r.Epoch == operation.Receipt.Epoch }) {
			earlier = append(earlier, operation.Receipt)
		}
	}
}

func (c *checker) findReceiptDefect(receipt *Receipt, earlier []*Receipt) string {
	if receipt == nil {
		return "the receipt is missing"
	}
	groupSize := len(receipt.Group)
	switch {
	case receipt.Epoch == 0:
		return "the receipt has epoch 0"
	case groupSize < c.options.MinGroupSize || c.options.MaxGroupSize > 0 && groupSize > c.options.MaxGroupSize:
		return fmt.Sprintf("the group has %d devices; expected %d to %d", groupSize, c.options.MinGroupSize, c.options.MaxGroupSize)
	case hasDuplicate(receipt.Group) || hasDuplicate(receipt.StoredBy):
		return "the receipt lists a device twice"
	case !isSubset(receipt.StoredBy, receipt.Group):
		return "stored_by has a device outside the group"
	case 2*len(receipt.StoredBy) <= groupSize:
		return fmt.Sprintf("stored_by has %d of %d devices; expected a majority", len(receipt.StoredBy), groupSize)
	}
	for _, other := range earlier {
		if other.Epoch == receipt.Epoch && (len(other.Group) != groupSize || !isSubset(other.Group, receipt.Group)) {
			return fmt.Sprintf("another receipt shows a different group for epoch %d", receipt.Epoch)
		}
	}
	return ""
}

func hasDuplicate(devices []DeviceID) bool {
	for index, device := range devices {
		if slices.Contains(devices[:index], device) {
			return true
		}
	}
	return false
}

func isSubset(subset, superset []DeviceID) bool {
	return !slices.ContainsFunc(subset, func(device DeviceID) bool { return !slices.Contains(superset, device) })
}

// checkDurability forbids "not found" for a request that began after the job was reported saved.
func (c *checker) checkDurability(job *jobHistory) {
	for _, operation := range job.operations {
		if operation.Status >= StatusNotFound && c.precedes(job.firstSaved, operation) {
			c.report.assert(P1, RuleLostJob, job.id, operation.Status != StatusNotFound, func() string {
				return fmt.Sprintf("%v, after %v", operation, job.firstSaved)
			})
		}
	}
}

// getAssertedSpec returns the spec that an answer binds the ID to, if it names one.
func getAssertedSpec(operation *Operation) Fingerprint {
	switch {
	case operation.Status < StatusSaved:
		return Fingerprint{}
	case operation.Kind == KindSubmit && !operation.IsMismatch:
		return operation.Spec
	}
	return operation.ReportedSpec
}

// findBinding returns the first answer that binds the ID to a spec, or nil.
func (j *jobHistory) findBinding() *Operation {
	for _, operation := range j.operations {
		if getAssertedSpec(operation).IsKnown() {
			return operation
		}
	}
	return nil
}

// listCandidates returns the submissions whose spec may have won the ID: made
// in time for the first "saved", in agreement with the binding, and never refused.
func (c *checker) listCandidates(job *jobHistory) []*Operation {
	binding := job.findBinding()
	return slices.DeleteFunc(slices.Clone(job.submissions), func(submission *Operation) bool {
		return c.precedes(job.firstSaved, submission) ||
			binding != nil && getAssertedSpec(binding) != submission.Spec ||
			slices.ContainsFunc(job.operations, func(o *Operation) bool { return o.IsMismatch && o.Spec == submission.Spec })
	})
}

// checkSpecs requires that all answers bind the ID to one spec that a client submitted.
func (c *checker) checkSpecs(job *jobHistory) {
	binding := job.findBinding()
	hasCandidate := len(c.listCandidates(job)) > 0
	hasMismatch := false
	for _, operation := range job.operations {
		if spec := getAssertedSpec(operation); spec.IsKnown() && (operation != binding || operation.ReportedSpec.IsKnown()) {
			isConsistent := spec == getAssertedSpec(binding) && (!operation.ReportedSpec.IsKnown() || operation.ReportedSpec == spec)
			c.report.assert(P3, RuleSecondSpec, job.id, isConsistent, func() string {
				return fmt.Sprintf("%v shows spec %v, but %v binds the ID to spec %v", operation, operation.ReportedSpec, binding, getAssertedSpec(binding))
			})
		}
		if operation.IsMismatch {
			hasMismatch = true
			c.report.assert(P3, RuleFalseMismatch, job.id, hasCandidate, func() string {
				return fmt.Sprintf("%v, but no other submitted spec can own the ID", operation)
			})
		}
	}
	if !hasMismatch {
		c.report.assert(P2, RuleNeverSubmitted, job.id, hasCandidate, func() string {
			return fmt.Sprintf("%v, but no client had submitted that job", job.firstSaved)
		})
	}
}

// checkOutcomes requires one outcome, correct for the winning spec, and that no
// request made after the commit was reported sees the job pending.
func (c *checker) checkOutcomes(job *jobHistory) {
	first := job.firstCommitted
	if candidates := c.listCandidates(job); len(candidates) > 0 {
		isCorrect := slices.ContainsFunc(candidates, func(submission *Operation) bool {
			return !submission.ExpectedResult.IsKnown() || submission.ExpectedResult == first.Outcome.Result
		})
		c.report.assert(P2, RuleWrongResult, job.id, isCorrect, func() string {
			return fmt.Sprintf("%v; expected result %v of spec %v", first, candidates[0].ExpectedResult, candidates[0].Spec)
		})
	}
	for _, operation := range job.operations {
		promise := P2
		if operation.Kind == KindSubmit {
			promise = P3
		}
		describe := func() string { return fmt.Sprintf("%v, after %v", operation, first) }
		switch {
		case operation == first:
		case operation.Status == StatusCommitted:
			c.report.assert(P2, RuleSecondOutcome, job.id, operation.Outcome == first.Outcome, describe)
			if promise == P3 {
				c.report.assert(P3, RuleSecondOutcome, job.id, operation.Outcome == first.Outcome, describe)
			}
		case operation.Status == StatusSaved:
			c.report.assert(promise, RulePendingAfterCommit, job.id, !c.precedes(first, operation), describe)
		}
	}
}
