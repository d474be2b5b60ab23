package wire

import "cepheid.example/ceres/internal/protocol/model"

// These functions list the tagged fields of the stored values, in ascending order of their tags.
// To add a field, add it to the type and one line here. Its zero value must mean what older data meant.
// A tag that a release has stored is never reused.

func codeJobFields(*coder, *model.Job) {}

func codeOutcomeFields(c *coder, outcome *model.Outcome) {
	codeField(c, 1, &outcome.Verifier, codeDevice)
}

func codeReceiptFields(*coder, *model.Receipt) {}

func codeRecordFields(*coder, *model.Record) {}

func codeMemberFields(c *coder, member *model.Member) {
	codeStringField(c, 1, &member.Version)
	codeStringField(c, 2, &member.Name)
	codeField(c, 3, &member.MaxFeatureLevel, codeUint)
	codeField(c, 4, &member.Platform, codeUint)
	codePointerField(c, 7, &member.ShardLimit, codeShardLimit)
	codeFlagField(c, 8, &member.IsRemote)
}

// Tags 16 and 17 belong to decodeFormat3ViewState.
func codePolicyFields(c *coder, policy *model.Policy) {
	codeFieldIf(c, 1, len(policy.RetainedDevices) > 0, policy, codeRetainedDevices)
	codeListField(c, 2, &policy.Recoveries, codeRecovery)
	codeListField(c, 3, &policy.RevokedDevices, codeDevice)
	codeField(c, 4, &policy.FeatureLevel, codeUint)
	codeListField(c, 5, &policy.FaultyWorkers, codeFaultyWorker)
	codeField(c, 24, &policy.ForksAbandonedBefore, codeUint)
	codeField(c, 25, &policy.CommandGeneration, codeUint)
	codeListField(c, 26, &policy.Certificates, codeRenewedCertificate)
	codeStringField(c, 27, &policy.RenewalSecret)
}

// Tag 16 is retired.
func codeViewChangeFields(c *coder, change *model.ViewChange) {
	codeField(c, 1, &change.Kind, codeUint)
	codeField(c, 2, &change.EarlierPeak, codeUint)
	codeField(c, 3, &change.RepeatedDepartureCount, codeUint)
	codeListField(c, 8, &change.Catalog.Writes, codeCatalogWrite)
	codeListField(c, 9, &change.Catalog.Entries, codeCatalogEntryPointer)
}

func codeDecisionFields(c *coder, decision *model.Decision) {
	codeFlagField(c, 18, &decision.IsByRunningMajority)
}

func codeSnapshotFields(c *coder, snapshot *model.Snapshot) {
	codePointerField(c, 1, &snapshot.Missing, codeMissingDevices)
	codeListField(c, 2, &snapshot.Departed, codeDevice)
	codeListField(c, 8, &snapshot.Catalog, codeCatalogEntryPointer)
}

func codeRenewedCertificate(c *coder, certificate *model.RenewedCertificate) {
	codeUint(c, &certificate.Key)
	codeString(c, &certificate.Encoding)
}
