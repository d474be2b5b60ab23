// Package resolver is the pure function from a set of events to sums and questions.
//
// Each command is one immutable [Event], which names the events that its sender had seen. The result depends on the
// set alone. So a retry changes nothing, and the merge of a fork is a union.
//
// # Steps
//
//  1. days.go gives each sent file its day: that of its latest assignment, of the sheet that it corrects, or its own.
//  2. copies.go folds the files that repeat each other into one sheet. Any of their IDs names it.
//  3. links.go applies withdrawals, corrections and replacements, site by site.
//  4. questions.go finds what a person must still answer: above all, two sheets of one site and day.
//  5. sum.go adds the sheets without a question, and sites.go and senders.go report what may be missing.
//
// # Invariants
//
//   - An event overrides only events that it has seen. If two contradict each other and neither has seen the other,
//     their sheet has a question.
//   - Clocks choose which of two sheets is asked about, and never whether there is a question.
//   - Content is evidence, and not identity: equal deliveries under different names are two sheets with a question.
//   - An event that names a missing one raises a question.
package resolver
