// Package export writes a mesh's outcomes to ordinary files, and reads them from data directories
// without a majority. docs/export.md describes the output.
//
// # Files
//
// The hash of a job's ID keeps file names distinct, and the extension follows the content. jobs.jsonl
// has each job as in "ceres get --json", with "file" in place of the output, or "error" if that is
// missing. sums/DAY/ has sites.csv, items.csv, the states in sheets.csv, and sum.json. sums/none/ has
// the states of the sheets in no day.
//
// # Following a mesh
//
// "ceres export --follow" lists the mesh repeatedly, with pauses of four times a listing's duration,
// between 1 s and 1 min. It outlasts a lost majority or a restart of the node.
//
// # Data directories
//
// Stores in forked-* and damaged-* are read too, but prove nothing. A store whose log is missing or
// truncated is read and reported, and its device counts as missing. That check misses the loss of only
// the last 0.5 s before a crash, or of what the system had not written back before a power cut. In a
// store of format 1 or 2 it finds only a missing or empty log. No directory can show that it is a
// backup from the last two views, or from the last four before its device departed.
//
// The causes of a missing shard in report.json:
//
//   - no_complete_copy: No directory has all of its earlier records.
//   - too_few_copies: The missing devices are a majority of its group, and may have committed more.
//   - later_view_possible: The missing devices may have continued the mesh without these.
//   - fork: The directories have different histories, or the missing devices may hold jobs of a recorded or reported fork.
//   - ended_early: The export failed or was interrupted.
package export
