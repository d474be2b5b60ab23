// Package sheet counts stock sheets by one rule: a site has one sheet a day,
// unless a person has said that another one adds to it.
//
// A sheet is a job of the built-in tally. Everything else is a record: a job that
// copies a short text, and so a value that is written once. The records NAME0,
// NAME1, ... form an append-only log, and each sheet has a log of its decisions.
//
// [Records.Resolve] is the pure function from jobs and records to states. A sum gives
// it a listing, and a request about one sheet the part that this sheet's state depends on.
// A request that fails halfway leaves a question or nothing, and any node can repeat it.
//
// # The IDs of records
//
//   - tally/DAY/@FINGERPRINT/ceres/N, ID/ceres/N: How a sheet was sent, and its decisions.
//   - ceres/day/N, ceres/site-decision/N: The mesh's days; the decisions about sites.
//   - ceres/early/N: The sheets whose day a sum has found to be ahead of its clock.
//   - ceres/audit/DAY-RECOVERY-FORKS-JOBS: The site index had all stock counts among those jobs of a past day.
//   - Others under ceres/: Indexes by content, and by day and site.
//   - tally/assignment/, tally/undated/: Which days have sheets from which; queued sheets without a
//     day.
//   - ID/undecided, /confirmed, /dated, /moved: Decisions under earlier releases. In a request,
//     ID/moved names the assigned sheet whose ID was also printed for a queued copy.
//
// # Incomplete sums
//
// Without a list of sites, two names raise a question if they are one edit apart: a letter is added,
// changed or swapped with the next, in a word of at least four. So Hiltop and Hilltop are asked about,
// and Camp A and Camp B are not.
//
// A sum names the unreachable devices that have sent sheets that day. It waits until two seconds after
// the latest return of a device, so that its outbox is sent first.
package sheet
