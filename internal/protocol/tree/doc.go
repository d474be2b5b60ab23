// Package tree runs rounds: one call delivered to every member of the view, with the replies
// gathered as sets (B2). Barriers, heartbeats, the application's queries and both phases of a view change are rounds.
//
// # Normal path
//
//	Tree.StartRound -> one relay per subtree -> its members, in Tree.HandleRequest -> Responder
//	                -> the relay's merged reply -> Tree.HandleReply -> onReply
//
// A subtree has up to 2√N members with neighboring addresses, so a call crosses a site's
// backhaul once per subtree. It has at most 64, which makes each set of replies one integer.
// Beyond 48 subtrees, the first transmission goes through about √S of the S relays, the delegates, to the others.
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
//
// # Progress
//
// These choices affect only speed.
//
// Sites: A site is a --site label, or else a /24 or /64 subnet. Members are ordered by label and
// address, and a longer common prefix means nearer.
//
// Rounds: That order is bisected by prefix into subtrees of at most 2√N or 64 members, so a round
// crosses a backhaul once per subtree. The origin picks a recently heard relay in each, and another on
// retransmission. A barrier round polls 60% of the view plus two subtrees, and
// remote members only from its third attempt, if the others suffice. Up to 16 members there are
// no relays, and each proposer runs its own rounds.
package tree
