package wire

import "cepheid.example/ceres/internal/protocol/model"

// These functions list the tagged fields of the stored values, in ascending order of their tags.
// To add a field, add it to the type and one line here. Its zero value must mean what older data meant.
// A tag that a release has stored is never reused.

func codeJobFields(*coder, *model.Job) {}

func codeOutcomeFields(*coder, *model.Outcome) {}

func codeReceiptFields(*coder, *model.Receipt) {}

func codeRecordFields(*coder, *model.Record) {}

func codeMemberFields(c *coder, member *model.Member) {
	codeStringField(c, 1, &member.Version)
	codeStringField(c, 2, &member.Name)
}

// Tags below 20 are reserved.
func codePolicyFields(c *coder, policy *model.Policy) {
	codeUntypedFields(c, &policy.Extensions)
}

// Tags below 20 are reserved.
func codeViewChangeFields(c *coder, change *model.ViewChange) {
	codeUntypedFields(c, &change.Extensions)
}

func codeDecisionFields(c *coder, decision *model.Decision) {
	codeFlagField(c, 18, &decision.IsByRunningMajority)
}

// Tags below 20 are reserved.
func codeSnapshotFields(*coder, *model.Snapshot) {}
