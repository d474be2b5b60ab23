// Package coverage decides which closed epochs of a shard a set of merged copies covers (C3), and what
// a recovery gives up. It has no state and no side effect: package repair transfers the copies, describes
// them as Evidence, and stores the result.
//
// A source is trusted by degree. The process that was in the group is current. A restarted one may be
// an old image, so it needs one further source. A known copy does not count, unless a recovery trusts it.
//
// # Invariants
//
//   - A source counts for an epoch only if it had installed a later view, and had not dropped that epoch's copy.
//   - No restarted source counts before the group's present members are merged, or a minority of it has timed out.
//   - A recovery weakens the rules only for the epochs before it, and trusts only the processes that it has admitted.
package coverage
