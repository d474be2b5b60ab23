// Package legacy converts the sheets of the releases before events. No other package reads their records.
//
// [Convert] runs the resolver of the last such release, which is frozen here, and returns events from which the current
// resolver derives the same states, totals and questions. The package can be deleted once no supported release wrote such records.
//
// A record is a job that copies a short text. The records NAME0, NAME1, ... form an append-only log.
//
//   - tally/DAY/@FINGERPRINT/ceres/N, ID/ceres/N: How a sheet was sent, and its decisions.
//   - ceres/day/N, ceres/site-decision/N: The mesh's days; the decisions about sites.
//   - ceres/early/N: The sheets whose day a sum has found to be ahead of its clock.
//   - tally/assignment/, tally/undated/: Assignments under the first two releases; queued sheets without a day.
//   - ID/undecided, /confirmed, /dated, /moved: Decisions under the first two releases.
package legacy
