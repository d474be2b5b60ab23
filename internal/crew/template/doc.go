// Package template keeps what people have answered about their sheets, and turns it into the arguments of tally.
//
// A template is the set of a sheet's column titles. An answer holds for all sheets of its template, or for one file if
// its key starts with "file:". A node learns a sheet's questions by reading it with the logic of tally, package count.
// The totals come only from the job, which gets exactly the answers that this reading has used.
//
// # Events
//
//   - ceres/template/TEMPLATE/answer/HASH: Answers, and the events that their author had seen. For each of its keys it
//     replaces those events. Remaining events that differ in a key dispute it, which reopens its question.
//   - ceres/template/TEMPLATE/hint/N: The ID of an answer event. A listing asks every device, so a node that has listed
//     a template repeats that only once the next hint exists. A lost hint can give a job outdated answers, and
//     [Answers.Check] then keeps its sheet out of the sum.
//   - ceres/sheet-input/SHA256: A file that has a question or a rejected row, or that an answer has made an error, so that any device can
//     count it after the answer. No other file is stored.
package template
