package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

var (
	specA, specB = MakeFingerprint([]byte("A")), MakeFingerprint([]byte("B"))
	outcomeA     = makeOutcome(specA, 1)
	validReceipt = makeReceipt([]byte{1, 2, 3}, []byte{1, 2})
)

func computeResult(spec Fingerprint) Fingerprint { return MakeFingerprint(spec[:]) }

func makeOutcome(spec Fingerprint, executionID byte) Outcome {
	return Outcome{Whole: MakeFingerprint(spec[:], []byte{executionID}), Result: computeResult(spec)}
}

func makeReceipt(group, storedBy []byte) *Receipt {
	receipt := &Receipt{Epoch: 1}
	for _, device := range group {
		receipt.Group = append(receipt.Group, DeviceID{device})
	}
	for _, device := range storedBy {
		receipt.StoredBy = append(receipt.StoredBy, DeviceID{device})
	}
	return receipt
}

// makeRead returns a read that lasts from start to end, in seconds.
func makeRead(start, end int, status Status) Operation {
	operation := Operation{JobID: "job", Kind: KindRead, Start: time.Duration(start) * time.Second, End: time.Duration(end) * time.Second, Status: status}
	if status == StatusCommitted {
		operation.Outcome = outcomeA
	}
	return operation
}

func makeSubmit(start, end int, spec Fingerprint, status Status) Operation {
	operation := makeRead(start, end, status)
	operation.Kind, operation.Spec, operation.ExpectedResult = KindSubmit, spec, computeResult(spec)
	if status == StatusSaved {
		operation.Receipt = validReceipt
	}
	return operation
}

func (o Operation) withOutcome(outcome Outcome) Operation  { o.Outcome = outcome; return o }
func (o Operation) withReceipt(receipt *Receipt) Operation { o.Receipt = receipt; return o }
func (o Operation) withSpec(spec Fingerprint) Operation    { o.ReportedSpec = spec; return o }
func (o Operation) withMismatch() Operation                { o.IsMismatch = true; return o }
func (o Operation) withNode(node int) Operation            { o.Node = node; return o }
func (o Operation) withRunTime(seconds int) Operation {
	o.MinRunTime = time.Duration(seconds) * time.Second
	return o
}

// makeProcesses runs device i+1 on node i+1, and stops it from 2 s to returnSeconds[i], unless that is 0.
func makeProcesses(returnSeconds ...int) []Process {
	var processes []Process
	for index, seconds := range returnSeconds {
		for _, interval := range []Interval{{0, 2 * time.Second}, {time.Duration(seconds) * time.Second, Forever}} {
			processes = append(processes, Process{Interval: interval, Node: index + 1, Device: DeviceID{byte(index + 1)}})
		}
	}
	return processes
}

func listRules(report *Report) []Rule {
	var rules []Rule
	for _, violation := range report.ListViolations() {
		rules = append(rules, violation.Rule)
	}
	slices.Sort(rules)
	return slices.Compact(rules)
}

func TestCheckFindsExactlyTheViolatedRules(t *testing.T) {
	type operations = []Operation
	saved, committed, finalRead := makeSubmit(0, 1, specA, StatusSaved), makeSubmit(0, 1, specA, StatusCommitted), makeRead(50, 51, StatusCommitted)
	cut := []Partition{{Interval: Interval{10 * time.Second, 200 * time.Second}, Minority: []int{1}}}
	oneWayCut := []Partition{{Interval: cut[0].Interval, Minority: []int{1}, IsOneWay: true}}
	groupCut := []Partition{{Interval: cut[0].Interval, Minority: []int{1, 2}}}
	laterGroupCut := []Partition{{Interval: Interval{100 * time.Second, 200 * time.Second}, Minority: []int{1, 2}}}
	blockedThenPending := operations{saved, makeRead(70, 71, StatusBlocked), makeRead(100, 101, StatusSaved), makeRead(102, 103, StatusCommitted)}
	testCases := []struct {
		name       string
		operations operations
		history    History
		options    Options
		expected   []Rule
	}{
		{name: "correct life cycle", operations: operations{makeRead(0, 0, StatusNotFound), saved, makeRead(2, 3, StatusSaved), finalRead}},
		{name: "unanswered submission takes effect later", operations: operations{makeSubmit(0, 1, specA, StatusNoAnswer), makeRead(2, 3, StatusNotFound), finalRead}},
		{name: "concurrent reads may be stale", operations: operations{makeSubmit(0, 5, specA, StatusCommitted), makeRead(1, 6, StatusNotFound), makeRead(5, 7, StatusSaved)}},
		{name: "loser of a race sees the winner", operations: operations{committed, makeSubmit(0, 2, specB, StatusCommitted).withMismatch().withSpec(specA)}},

		{name: "missing receipt", operations: operations{saved.withReceipt(nil), finalRead}, expected: []Rule{RuleInvalidReceipt}},
		{name: "receipt of half the group", operations: operations{saved.withReceipt(makeReceipt([]byte{1, 2, 3, 4}, []byte{1, 2})), finalRead}, expected: []Rule{RuleInvalidReceipt}},
		{name: "receipt counts a device twice", operations: operations{saved.withReceipt(makeReceipt([]byte{1, 2, 3}, []byte{1, 1})), finalRead}, expected: []Rule{RuleInvalidReceipt}},
		{name: "receipt counts an outsider", operations: operations{saved.withReceipt(makeReceipt([]byte{1, 2, 3}, []byte{1, 4})), finalRead}, expected: []Rule{RuleInvalidReceipt}},
		{name: "receipt group too small", operations: operations{saved, finalRead}, options: Options{MinGroupSize: 7}, expected: []Rule{RuleInvalidReceipt}},
		{name: "receipt group too large", operations: operations{saved, finalRead}, options: Options{MaxGroupSize: 2}, expected: []Rule{RuleInvalidReceipt}},
		{name: "two groups in one epoch", operations: operations{saved, saved.withReceipt(makeReceipt([]byte{1, 2, 4}, []byte{1, 2})), finalRead}, expected: []Rule{RuleInvalidReceipt}},
		{name: "not found after saved", operations: operations{saved, makeRead(2, 3, StatusNotFound), finalRead}, expected: []Rule{RuleLostJob, RuleNotLinearizable}},
		{name: "clock offset excuses the order", operations: operations{saved, makeRead(2, 3, StatusNotFound), finalRead}, options: Options{ClockUncertainty: time.Second}},

		{name: "second execution with the same output", operations: operations{committed, finalRead.withOutcome(makeOutcome(specA, 2))}, expected: []Rule{RuleNotLinearizable, RuleSecondOutcome}},
		{name: "output of the losing spec", operations: operations{saved, makeSubmit(0, 1, specB, StatusNoAnswer), finalRead.withOutcome(makeOutcome(specB, 1))}, expected: []Rule{RuleWrongResult}},
		{name: "read pending after commit", operations: operations{committed, makeRead(2, 3, StatusSaved)}, expected: []Rule{RuleNotLinearizable, RulePendingAfterCommit}},
		{name: "resubmission saved after commit", operations: operations{committed, makeSubmit(2, 3, specA, StatusSaved)}, expected: []Rule{RuleNotLinearizable, RulePendingAfterCommit}},
		{name: "outcome without a submission", operations: operations{finalRead}, expected: []Rule{RuleNeverSubmitted}},
		{name: "outcome before the submission", operations: operations{finalRead, makeSubmit(60, 61, specA, StatusCommitted)}, expected: []Rule{RuleNeverSubmitted, RuleNotLinearizable}},
		{name: "both racers saved", operations: operations{saved, makeSubmit(0, 1, specB, StatusSaved), finalRead}, expected: []Rule{RuleNotLinearizable, RuleSecondSpec}},
		{name: "read shows another spec", operations: operations{saved, finalRead.withSpec(specB)}, expected: []Rule{RuleNotLinearizable, RuleSecondSpec}},
		{name: "mismatch without a rival", operations: operations{saved.withMismatch(), finalRead}, expected: []Rule{RuleFalseMismatch, RuleNotLinearizable}},
		{name: "both racers refused", operations: operations{saved.withMismatch(), makeSubmit(0, 1, specB, StatusSaved).withMismatch(), finalRead}, expected: []Rule{RuleFalseMismatch, RuleNotLinearizable}},

		{name: "minority saves", operations: operations{makeSubmit(11, 12, specA, StatusSaved).withNode(1), finalRead}, history: History{Partitions: cut}, expected: []Rule{RuleMinorityConfirmed}},
		{name: "minority learns of a later job", operations: operations{makeSubmit(11, 12, specA, StatusCommitted), finalRead.withNode(1)}, history: History{Partitions: cut}, expected: []Rule{RuleMinorityConfirmed}},
		{name: "minority hears the majority one way", operations: operations{makeSubmit(11, 12, specA, StatusCommitted), finalRead.withNode(1)}, history: History{Partitions: oneWayCut}},
		{name: "minority commits one way", operations: operations{makeSubmit(11, 12, specA, StatusCommitted).withNode(1)}, history: History{Partitions: oneWayCut}, expected: []Rule{RuleMinorityConfirmed}},
		{name: "minority reports a commit under way", operations: operations{makeSubmit(9, 11, specA, StatusCommitted).withNode(1)}, history: History{Partitions: cut}},
		{name: "minority commits a job running at the cut", operations: operations{makeSubmit(9, 14, specA, StatusCommitted).withNode(1).withRunTime(4)}, history: History{Partitions: cut}, expected: []Rule{RuleMinorityConfirmed}},
		{name: "minority commits after healing", operations: operations{makeSubmit(190, 201, specA, StatusCommitted).withNode(1)}, history: History{Partitions: cut}},

		{name: "never committed", operations: operations{saved, makeRead(100, 101, StatusUnavailable)}, expected: []Rule{RuleNeverCommitted}},
		{name: "pending after the deadline", operations: operations{saved, makeRead(62, 63, StatusSaved), makeRead(64, 65, StatusCommitted)}, expected: []Rule{RuleLateCommit}},
		{name: "a partition does not suspend the deadline", operations: operations{saved, makeRead(62, 63, StatusSaved), makeRead(64, 65, StatusCommitted)}, history: History{Partitions: cut}, expected: []Rule{RuleLateCommit}},
		{name: "an outage restarts the deadline", operations: operations{saved, makeRead(89, 90, StatusSaved), makeRead(91, 92, StatusCommitted)}, history: History{Outages: []Interval{{20 * time.Second, 30 * time.Second}}}},
		{name: "an outage after the deadline is no excuse", operations: operations{saved, makeRead(89, 90, StatusSaved), makeRead(91, 92, StatusCommitted)}, history: History{Outages: []Interval{{70 * time.Second, 80 * time.Second}}}, expected: []Rule{RuleLateCommit}},
		{name: "a blocked answer alone restarts nothing", operations: blockedThenPending, expected: []Rule{RuleLateCommit}},
		{name: "blocked after the deadline with the group present", operations: operations{saved, makeRead(70, 71, StatusBlocked), makeRead(72, 73, StatusCommitted)}, history: History{Processes: makeProcesses(0, 0, 0)}, expected: []Rule{RuleLateCommit}},
		{name: "blocked with a minority of the group stopped", operations: blockedThenPending, history: History{Processes: makeProcesses(80, 0, 0)}, expected: []Rule{RuleLateCommit}},
		{name: "blocked with most of the group stopped", operations: blockedThenPending, history: History{Processes: makeProcesses(80, 80, 0)}},
		{name: "the deadline counts from the group's return", operations: blockedThenPending, history: History{Processes: makeProcesses(30, 80, 0)}, expected: []Rule{RuleLateCommit}},
		{name: "blocked with most of the group cut off", operations: blockedThenPending, history: History{Processes: makeProcesses(0, 0, 0), Partitions: groupCut}},
		{name: "a cut-off group needs a blocked answer", operations: operations{saved, makeRead(100, 101, StatusSaved), makeRead(102, 103, StatusCommitted)}, history: History{Processes: makeProcesses(0, 0, 0), Partitions: groupCut}, expected: []Rule{RuleLateCommit}},
		{name: "a later blockage hides the commit", operations: operations{saved, makeRead(110, 111, StatusBlocked), makeRead(201, 202, StatusCommitted)}, history: History{Processes: makeProcesses(0, 0, 0), Partitions: laterGroupCut}},
		{name: "blocked at the end", operations: operations{saved, makeRead(70, 71, StatusBlocked)}, expected: []Rule{RuleNeverCommitted}},
		{name: "blocked at the end after the group's return", operations: operations{saved, makeRead(70, 71, StatusBlocked)}, history: History{Processes: makeProcesses(30, 30, 0)}, expected: []Rule{RuleNeverCommitted}},
		{name: "blocked for good by inspection", operations: operations{saved, makeRead(70, 71, StatusBlocked)}, options: Options{Blockages: map[string][]Interval{"job": {{time.Second, Forever}}}}},

		{name: "two executions without faults", operations: operations{committed}, history: History{ExecutionCount: 2}, expected: []Rule{RuleTooManyExecutions}},
		{name: "a spot check by chance", operations: operations{committed}, history: History{ExecutionCount: 1, SpotCheckCount: 1}},
		{name: "too many spot checks", operations: operations{committed}, history: History{ExecutionCount: 1, SpotCheckCount: 6}, expected: []Rule{RuleTooManyExecutions}},
		{name: "two executions with faults", operations: operations{committed}, history: History{ExecutionCount: 2, HasFaults: true}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			testCase.history.Operations = testCase.operations
			report := Check(&testCase.history, testCase.options)
			if rules := listRules(report); !slices.Equal(rules, testCase.expected) {
				t.Errorf("violated rules are %v; expected %v\n%v", rules, testCase.expected, report)
			}
		})
	}
}

func TestCheckCountsJobsThatItCannotTime(t *testing.T) {
	report := Check(&History{Operations: []Operation{
		makeSubmit(0, 1, specA, StatusSaved), makeRead(5, 6, StatusBlocked), makeRead(500, 501, StatusCommitted),
	}, Processes: makeProcesses(10, 10, 0)}, Options{})
	if report.BlockedJobCount != 1 || report.UntimedJobCount != 1 || report.Promises[P4].Verdict != VerdictNotChecked || report.Promises[P2].Verdict != VerdictHeld {
		t.Errorf("expected one blocked, untimed job, P2 held and P4 not checked:\n%v", report)
	}
}

// generateOperations returns concurrent operations on a correct register. Each takes
// effect at one instant, and its interval is a random range around that instant.
func generateOperations(random *rand.Rand, id string, count int) []Operation {
	var operations []Operation
	state := registerState{status: StatusNotFound}
	for index := range count {
		instant := index + 5
		start, end := instant-random.IntN(4), instant+random.IntN(4)
		isLast, spec := index == count-1, []Fingerprint{specA, specB}[random.IntN(2)]
		isSubmit := isLast || random.IntN(2) == 0
		if isSubmit && state.status == StatusNotFound {
			state = registerState{status: StatusSaved, spec: spec}
		}
		if state.status == StatusSaved && (isLast || random.IntN(3) == 0) {
			state.status, state.outcome = StatusCommitted, makeOutcome(state.spec, 1)
		}
		operation := makeRead(start, end, state.status)
		if isSubmit {
			operation = makeSubmit(start, end, spec, state.status)
			operation.IsMismatch = spec != state.spec
		}
		operation.JobID, operation.Outcome, operation.ReportedSpec = id, state.outcome, state.spec
		if !isLast && random.IntN(5) == 0 {
			operation.Status, operation.IsMismatch, operation.Outcome, operation.ReportedSpec = StatusNoAnswer, false, Outcome{}, Fingerprint{}
		}
		operations = append(operations, operation)
	}
	return operations
}

func TestCheckAcceptsEveryCorrectHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		var history History
		for index := range 20 {
			history.Operations = append(history.Operations, generateOperations(random, fmt.Sprint(index), 1+random.IntN(12))...)
		}
		if report := Check(&history, Options{}); report.CountViolations() > 0 || report.CommittedJobCount != 20 {
			t.Fatal(report)
		}
	})
}

func TestRulesAgreeWithPorcupineOnCorruptedHistories(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	rejectedCount := 0
	for range 20000 {
		operations := generateOperations(random, "job", 2+random.IntN(8))
		corrupted := &operations[random.IntN(len(operations))]
		switch choice := random.IntN(4); {
		case choice == 0:
			corrupted.Start, corrupted.End = corrupted.Start+6*time.Second, corrupted.End+6*time.Second
		case choice == 1:
			corrupted.Start, corrupted.End = corrupted.Start-6*time.Second, corrupted.End-6*time.Second
		case choice == 2 && corrupted.Status == StatusCommitted:
			corrupted.Outcome = makeOutcome(corrupted.ReportedSpec, 2)
		case corrupted.Kind == KindSubmit && corrupted.Status >= StatusSaved:
			corrupted.IsMismatch = !corrupted.IsMismatch
		}
		report := Check(&History{Operations: operations}, Options{})
		isRejectedByPorcupine := report.Promises[Linearizability].ViolationCount > 0
		isRejectedByRules := report.Promises[P1].ViolationCount+report.Promises[P2].ViolationCount+report.Promises[P3].ViolationCount > 0
		if isRejectedByRules && !isRejectedByPorcupine {
			t.Fatalf("only the rules reject %v\n%v", operations, report)
		}
		if isRejectedByPorcupine && !isRejectedByRules {
			t.Fatalf("only Porcupine rejects %+v\n%v", operations, report)
		}
		if isRejectedByRules {
			rejectedCount++
		}
	}
	if rejectedCount < 2000 {
		t.Errorf("%d corrupted histories were rejected; expected at least 2000", rejectedCount)
	}
}

func BenchmarkCheckMillionOperations(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	var history History
	for index := range 500_000 {
		history.Operations = append(history.Operations, generateOperations(random, fmt.Sprint(index), 2)...)
	}
	for b.Loop() {
		if report := Check(&history, Options{}); report.CountViolations() > 0 {
			b.Fatal(report)
		}
	}
}
