// Package sheet stores the commands about stock sheets as events, and reads them for the pure resolver.
//
// A sheet is one job of the built-in tally, whose environment carries its event. Each other command is one event.
// So a request that fails has had all of its effect or none, and any node can repeat it.
//
// # Job IDs
//
//   - tally/DAY/NAME@TOKEN: A sent file. Its client draws TOKEN before the first attempt.
//   - tally/ceres/event/HASH: A decision about sheets or sites, or the members of a small mesh.
//   - tally/ceres/sender/, tally/ceres/finish/DAY/: The devices that may hold sheets, and the days that they have finished (senders.go).
//   - tally/ceres/summary/, tally/ceres/change/, ceres/summary/: What other days need of a large past day (summaries.go).
//   - tally/ceres/converted/, .../ceres/part/: The events into which the records of earlier releases were converted (conversion.go).
//   - ceres/hint/sender/: Which device has the eight digits of a sender (claims.go).
//   - ceres/hint/: The index through which a request about one sheet avoids a listing (index.go, lookup.go, hints.go). No sum reads it.
package sheet
