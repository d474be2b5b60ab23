// Package tree runs rounds: one call delivered to every member of the view, with the replies
// gathered as sets (B2). Barriers, heartbeats and both phases of a view change are rounds.
//
// # Normal path
//
//	Tree.StartRound -> one relay per subtree -> its members, in Tree.HandleRequest -> Responder
//	                -> the relay's merged reply -> Tree.HandleReply -> onReply
//
// A subtree has up to 2√N members with neighboring addresses, so a call crosses a site's
// backhaul once per subtree. It has at most 64, which makes each set of replies one integer.
// A flat view has one subtree and no relay.
//
// # States
//
// A Round is retransmitted, through another relay each time, to the members that have not
// replied. It ends with Round.Stop or with the view. A relay collects replies until it has
// enough or its timeout passes.
//
// # Invariants
//
//   - Replies are merged by union, so no member counts twice and no count falls.
//   - The findings hold the highest promise, the change of the highest acceptance, and all marks.
//   - No round or relay outlives its view.
//   - The caller decides what a quorum is.
package tree
