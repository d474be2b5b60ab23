// Package barrier confirms that a majority of the whole view and of the field
// is still in the current epoch, and records marks with that majority (B1, B2).
//
// # Normal path
//
//	Client.Request -> BarrierRequest -> Runner.HandleRequest -> one round for all waiting requests
//	               -> Runner.CheckBatch -> BarrierResult -> Client.HandleResult -> done(epoch)
//
// The runner is the leader, or the device itself in a flat view. The members that
// answer the round record its marks in package membership. A client whose result is late also asks
// a fallback runner, which starts one round a second while it hears the leader or an earlier rank.
//
// # States
//
// A client's request is unsent, sent under a sequence number, and then answered or
// canceled. On the runner it is waiting, in the Batch of an active round, and then
// served or expired. A new view ends all rounds and returns their requests to waiting.
//
// # Invariants
//
//   - A round serves only the requests that arrived before it started (B2).
//   - A result follows View.GetBarrierQuorumSize confirmations of one round in one epoch (B1).
//   - Both sides are cumulative. A later request repeats the marks of the unanswered ones, and
//     a later round those of the unfinished ones, so any success answers everything before it.
//   - Nothing here is durable, and safety does not depend on which member is the runner.
package barrier
