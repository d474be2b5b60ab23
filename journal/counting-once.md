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

## First design: guessing at edits

This section and the next two describe the design that [one rule](#one-rule) replaced. Its handling of days, own IDs and the outbox remains.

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

## One rule

With all those fixes, more than ten ordinary sequences still doubled or dropped a camp's stock with exit code 0. A recount named `stock updated.csv` gave 920 kg for 420, and a correction of the afternoon's sheet replaced the morning's. The sender's guess and the sum's were separate code, so one sheet could have two states. Now a site has one sheet a day unless a person says otherwise, and one pure function gives every state.

The difficulty is that a sender cannot afford a listing, and must still give that function the same input. Only the last option was built.

| Option | Why not |
| --- | --- |
| One log per day | Every sender competes for its end, at about five appends a second on field links. A new node reads the whole day, and any blocked shard stops all sheets. |
| One log per site, holding the decisions | A sheet with several sites needs an atomic write to several logs. |
| **One log per sheet, and a site index that decides nothing** | A sum reads two entries per sheet. If the index lacks a sheet, a sender can miss a question, which the sum then asks and indexes. |

| Question | Choice | Why |
| --- | --- | --- |
| Which of two sheets is asked about | The later by its sender's clock. A new sheet raises its time above those that it finds. | Asking both would take the site out of the totals. No complete sum depends on the order. |
| What "adds" means | The named sheets, at the sites that both have. | A flag would also cover sheets that the person never saw. |
| How a replacement is written | The intent in the new sheet's log, then the effect in the old one's. | An interruption between the two leaves a question. |
| A correction that lacks an item | A question | A file with only the corrected row would drop the others. |
| How long a site is expected | Until it is closed | With the previous day alone, a camp that is cut off for two days is missing from the second sum. |
| Sheets of earlier releases | Their comparisons run again, among those sheets only, and nothing is written. | Those releases stored no states. A migration would need workers, and an export from data directories has none. |

### What failed

- The property test found that comparing a correction only with the sheet that it names is not enough. If B replaces A, C is an unanswered correction of B, and B is withdrawn, then the deliveries A and C both counted. Now all sheets that are connected by intended replacements may have only one current version.
- That rule then asked again about a sheet that a person had called a different one. Such an answer now cuts the connection.
- Twelve random meshes written by the previous release, of about 100 commands each, differed in one way: a corrected job without a day was `undecided` and not `duplicate`.
- The package was meant to shrink, and grew from 2,200 lines to 3,100. The old comparisons had to stay for stored sheets (380 lines), and silent sites, undo and the index are new.

### Results

`go test ./internal/crew/sheet -run Crews -days 100000 -timeout 0` sends 761,539 sheets, and all 317,995 complete sums equal the model's. Those crews err constantly, and are asked 6.8 questions a day. On an ordinary day of 20 sites, of which a fifth resend, a tenth recount and a tenth get a delivery, the rule asks 4.2: one per second sheet.

Both versions ran alternately, at a load average of 35 to 80.

| | Guessing | One rule | With one further change |
| --- | --- | --- | --- |
| A send on field links, median of 20 | 0.54 s; 0.52 s | 0.54 s | 0.48 s, once the command no longer loads `tally` |
| A correction on field links, median of 5 | 1.4 s | 1.1 s | |
| A sum of 100,000 sheets | 15.5–16.6 s; 14.2–16.9 s | 15.3–16.9 s | 12.2–14.8 s, with two pages in flight |
| The summing node's peak memory | 388 MiB | 510 MiB | |
| Sending those sheets, once and both at the same time | 476 s | 555 s | |

### An attempt to shrink it

A review left the package at 3,100 lines. The largest candidate for deletion was the old comparisons. Without them, 15 of 17 random meshes of the previous release change a state, mostly from `undecided` to `counted`. Without the cache of imported jobs, each send on the day of an upgrade would take a listing.

Three changes reduced the costs. Each was measured once, in this order, with 20,000 deliveries for 300 sites on three nodes.

| Change | Gain |
| --- | --- |
| Index logs per site and kind, in place of a record of the first sheet; one copy of each record in memory | The nodes' CPU time for sending fell from 126 to 117 s. Peak memory did not change, although the copies had seemed to be the cause. |
| A node appends to an index log where it last did | 117 to 86–94 s |
| A sum is encoded one sheet at a time | 250 to 226 MiB, which only two of the three runs below confirm |

| Three alternating runs, at a load average of 25 to 124 | Guessing | One rule | With these changes |
| --- | --- | --- | --- |
| Sending | 95, 53, 46 s | 120, 59, 47 s | 63, 45, 42 s |
| The nodes' CPU time, without workers | 65–70 s | 128–133 s | 94–106 s |
| A sum | 2.4–5.6 s | 2.0–4.0 s | 2.0–3.4 s |
| The node's peak memory in three sums | 196–205 MiB | 240–252 MiB | 223–248 MiB |

The load fell during the runs, which favours the last column's times. A sheet still takes four jobs, and a sum keeps one record per sheet.

## Asking wherever there is evidence

Four sequences still gave a wrong sum with exit code 0. The options that are not in bold were rejected on paper.

| Fault | Options | Why |
| --- | --- | --- |
| An edited delivery, sent as a new one, counted twice. | Ask about every second delivery; index each row; **ask if the file name or half of the totals are equal** | The first leaves `--add` no meaning, and the second costs a job per row. Totals alone miss the edit of a one-row sheet. This replaces the hash of a delivery's cells, which also took a corrected waybill number for a second delivery. |
| Two stock counts with `--add` were added. | Ask if the items are equal; **believe the column's title** | Most deliveries have the same few items. |
| A correction waited in the outbox of a cut-off device. | Report only that day's senders; let an acceptance expire; **report every unreachable device, and accept senders by name** | A crew can queue a correction on a second phone. An expiry depends on clocks, and would cover a device that is lost a minute later. |
| A site counted under two spellings. | Ask about every new site; compare names with one letter deleted; **compare at one edit, in the sum** | The first asks 300 questions on the first day. The second joins `East` and `West`. A sender cannot list the day's sites. |

After a partition healed, a loop of sums still got the old total with exit code 0 for half a second, between the view change and the outbox's next attempt. A sum now waits out that time.

That wait assumed a fast outbox. In an audit of 100 nodes with too little CPU time, a sum had all shards and no unreachable device, yet lacked sheets of 45 sites that members had queued over 60 s earlier. Heartbeats now name a member with unsent sheets, in an extension that costs no byte otherwise, and the sum counts it as unreachable. Rejected on paper: a flag in the member's entry needs a view for each change; a flag in the listing's replies omits devices without shards; and a test for congestion misses long outboxes and full disks.

A sender would need quadratic time to read all of a site's deliveries, so it stops doing so at the twelfth and leaves the question to the sum.

## Known gaps

- A delivery that is renamed, changed in most totals and sent as a new one counts twice. So does a site under spellings that are two edits apart, unless there is a list.
- Two concurrent senders could both see `counted`, which is [fixed](sheet-concurrent-senders.md).
- A sum takes a device for reachable until its eviction, and misses a sheet that was queued in the last two seconds.
- Heartbeats name one queueing device, that with the greatest ID. If that one is accepted, or is the sum's own with another day's sheets, it hides the others.
- A sum compares each pair of a site's deliveries.
- On a day that began under an earlier release, each node lists the day once before its first sheet. A request about a job with its own ID takes a listing too.
- Every sum transfers the outputs of the previous day, and of all `tally` jobs whose IDs name no day.
- The sum of 100,000 sheets was measured without link delay, and without a previous day.

## Timings on a loaded machine

Three nodes with two workers each and a RAM disk, on a 32-core AMD EPYC virtual machine with a load average of 45 to 55 from other work. Each sheet has 40 rows for one of 300 sites, and batches are deliveries. Commands are timed from start to exit, in at least three runs.

| | 1 sheet | 1,000 | 100,000 |
| --- | --- | --- | --- |
| `ceres submit tally` | 0.03–0.07 s | 2.6–3.1 s | 555 s, in one run at twice that load |
| `ceres sum` | 0.06–0.11 s for 12 | 0.3 s | 12–15 s, and up to 510 MiB on the node |
| On field links: `submit`; `correct`; `sum` of 20 | 0.47–0.51 s; 1.1 s; 0.9 s | | |

A sum also lists the previous day, and receives each output from up to 7 devices, so run it on a laptop with a good link.
