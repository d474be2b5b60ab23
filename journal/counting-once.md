# Counting each sheet once

## Problem

The mesh commits each ID once, but crews send files. Tried as a crew would, 0.1.0 gave wrong sums with exit code 0:

| Action | Sum | Expected |
| --- | --- | --- |
| The same sheet from the page after a reload, or as `stock (1).csv` | 200 | 100 |
| A correction with a misspelt ID | 180 | 80 |
| Another camp's sheet as a revision | 50 | 150 |

A rejected sheet read `committed`, an upgrade made an unchanged sheet a mismatch, and 300 camps could not be summed.

The only primitive is a job: a value that is written once under an ID. A listing reads every record of the mesh, so a sender cannot use one. Inputs are dropped at the commit, so nobody but the sender can run a sheet again.

## Identity

A sheet has two unique keys: its content, over all days and names, and its name within a day. Only the last option was built; the others were rejected on paper.

| Option | Why not |
| --- | --- |
| ID = hash of the content | The job has nowhere to keep its day or name. |
| ID = day and hash | A repetition after midnight counts twice, and nothing notices an edit. |
| ID = day and name, with a content index | An index entry can name an ID that other content then wins, so entries need chains and validation. The ID of a second camp's `stock.csv` is unknown until the mesh answers, so a queued sheet cannot be corrected. |
| **ID = day, name and hash, with a content index and a name index** | Three jobs per sheet. |

No other content can take such an ID, so whoever holds the file can complete an interrupted request. The index is written before the job: in the other order, a crash between the two and a repetition after midnight count twice.

The cost, against a plain job that is only saved: 2.6–3.0 s against 2.3–2.7 s for 1,000 sheets without link delay, where `tally` dominates, and 0.55 s against 0.21 s for one sheet on field links. The records are written in sequence, and could overlap if that matters.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| A known name with other content | Always ask; never ask if the sites differ. | Ask if a site is shared, or all quantities are. Always asking would question 299 of 300 camps every day, and offer them the first camp's sheet to correct. Sites alone miss a corrected site name. An edit of both the site and a quantity still counts as another sheet. |
| Identical content on another day | Count it, or say "already counted" with exit code 0. | Neither: midnight and unchanged stock look the same, so the sender chooses. |
| What a correction names | The sheet, or one version. | The version, which makes it a compare-and-swap. Naming the sheet lets a repeated old correction undo a newer one, and cannot tell that from a revert. |
| Where a correction's sites are checked | After it has replaced the sheet; in a hidden trial run. | It first runs as an undecided sheet in the same batch. A refused correction then makes the sum incomplete, even if its sender has left. It costs a second execution. |
| A correction that `tally` rejects | Keep the old version. | Count neither: the sender has said that the old one is wrong. |
| Whose clock sets the day | The phone's; the node's. | The node's, checked against a log of days in the mesh. A Raspberry Pi without internet restarts days behind, and its sheets would be missing from the sum with exit code 0. Taking the latest of all clocks was rejected, because one clock in the future would merge the following days. |
| Recognizing an earlier release's job | A list of released digests. | The start of its output or stderr, with the same input. A list misses every build between releases. |
| Where the sum adds | As a `tally` job; in the client. | In the node. A job has 8 MiB of input, and 100,000 sheets of 40 rows are 260 MB as a merged table. |

## What failed

- The model test (`TestSumFollowsTheCrewsIntentions`) found that a withdrawn sheet kept its name keys. Later edits were told "counted", and only the sum reported them. A key now passes over holders that no longer resemble the sheet.
- The end of the day log is one job, so one blocked shard would have stopped every sheet of the mesh. The node now uses the day that it last read, or asks.
- The page took 82 s for 1,000 files, because every card scrolled into view and fetched its output. With only the newest doing so, and off-screen cards not laid out, it takes 15 s.

## Sums that exited with 0 and were wrong

An independent review found five ways, all under default settings. The options that are not in bold were rejected on paper.

| Fault | Options | Why |
| --- | --- | --- |
| A job with its own ID, as in all of 0.1.0's documents, was in no sum. | Link it to today when it is sent; count it; **list it by its program, and report it until it is assigned** | A link costs every `tally` job two more, misses what 0.1.0 stored, and fails a committed job when its own shard is blocked. Counting would add trials and tallies of tallies. The filter needs no second scan. A rule per prefix would silently take tomorrow's `tally/camp-7/1000`, so each job has its own record. |
| One clock a day ahead, such as a Raspberry Pi on UTC west of Greenwich in the evening, moved all later sheets into tomorrow. | Confirm every new day; compare peers' clocks; **follow only within 15 minutes of midnight, and report tomorrow's sheets** | A daily question would stop every outbox overnight. Peers' clocks need a new message. The first fix compared only with the summing node's clock, and so missed a sum on the next morning. |
| A queued file with a question about its day stayed in a connected outbox, and its sender had left. | Ask every device for its outbox; **save it without a day** | 4,000 requests per sum, of which a tenth go unanswered. |
| An edit under an unrelated name was added to its original. | Ask whenever site and item repeat; **ask if half of the nonzero totals are equal** | The first questions every second delivery. `BenchmarkSum` took 3.1 s with the comparison and 3.2 s without, with one sheet per site. Resolving 100,000 sheets of 40 random rows took 5.4 s in all for 300 sites and 6.3 s for one, on a loaded machine, with no false question. |
| A confirmed sheet was exempt from all comparisons, so a re-saved copy counted again. A withdrawn sheet's copy took its place. | **Exempt only what the sum itself asked about; report the copy** | |

## Known gaps

- A sheet from a clock that is a day ahead stays in tomorrow if no other node sends or sums on that day. One from a clock that is a day behind goes into yesterday if it is the day's first. Both need the clocks of peers.
- An edit under an unrelated name that changes most totals, such as the only one, cannot be told from a second delivery.
- The sum cannot see the outbox of a device that is cut off.
- Every sum transfers the outputs of all `tally` jobs whose IDs name no day, assigned or not.
- The sum of 100,000 sheets was measured without link delay. At the 2.8 s that 1,000 take on field links with three devices, it would take some minutes, and more with groups of seven (see listing.md).
