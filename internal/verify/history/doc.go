// Package history checks promises P1 to P5 against what clients sent and got back.
//
// It imports no other package of this module, so a fault in the protocol cannot
// also be a fault in its checker. All times are durations on the recorder's clock.
//
// # Rules
//
// One operation precedes another if its answer arrived before the other was sent. Each rule is violated
// in the case that follows its name:
//
//   - invalid-receipt (P1): A submission is "saved" without a receipt; stored_by is not a majority of
//     group; or one job shows two groups in one epoch.
//   - lost-job (P1): A "saved" precedes a "not found".
//   - second-outcome (P2, P3): Two outcomes of one ID differ in any field, execution_id included.
//   - wrong-result (P2): The kind, exit code or output is not what the winning input must produce.
//   - never-submitted (P2): A job is reported before any client submitted it.
//   - pending-after-commit (P2, P3): A "committed" precedes a "pending" or "saved".
//   - second-spec (P3): Two answers bind one ID to different programs or inputs.
//   - false-mismatch (P3): A 409 has no other submitted spec that could own the ID.
//   - minority-confirmed (P4): During a cut, the minority reports as saved or committed a job first
//     submitted after the cut, or as committed one whose execution cannot have ended within 1 s of it.
//   - late-commit (P4): A request sent more than 60 s after "saved" finds the job pending or blocked.
//   - never-committed (P4): A saved job is never seen committed.
//   - too-many-executions (P5): A run without faults has more than 1.05 executions per saved job.
//   - not-linearizable (P1 to P3): Porcupine finds no sequential order for one ID's operations.
//
// Each promise is held, VIOLATED, or not checked if the run had no case for it. The 60 s restart after
// a period without a majority, but not for a partition that leaves one. A "shard blocked" answer
// restarts them only if the harness itself had stopped or cut off half of the group in the job's
// receipt, and then from the return of those devices. The report counts separately the jobs that waited
// for a blocked shard, those reported blocked without such a cause, and those first seen committed
// after their deadline with no answer that proves them late.
package history
