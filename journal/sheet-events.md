# Sheets as immutable events with one resolver

## Problem

Four passes of patches had left the sum wrong in plain use, with exit code 0: two equal truckloads counted once, and a recount of one site removed the other sites of the sheet that it replaced. Most entries of this journal that are named `sheet-*` have two causes in common. One ID, derived from the content, was a sheet's identity, its retry key and its day. And a command was up to five writes to logs and indexes, each of which could be the last before a crash, or be used by both sides of a fork. Sending a sheet took 650 to 710 ms on field links.

## Decision

A sheet is one `tally` job, whose ID ends in a token that the client draws before its first attempt. Its event is in the job's environment. Each other command is one event that lists the events its sender had seen. A pure function of the set gives every state, sum and export, so a retry is the same element and a merge is a union. Content is only evidence: the resolver folds equal files of a day into one sheet.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The ID of a decision | A hash of its content, which includes what it has seen. A retry that finds the same state writes the same job, and two sides of a fork never put different content under one ID. | A client token in each request, which would have changed every decision's API. `decision_count` stays, and the node turns it into the list of seen events. |
| Where a small event is kept | In the job's argument, so it is in effect once saved, and needs no worker. | In its output, which a paused mesh does not produce. |
| What the sender is told | It claims write-once hints for its content and sites, and lists the day only if it loses one. Otherwise its state is provisional. | A listing for each sheet, which asks every device. Saying only "saved", after which most questions reach nobody who can answer them. |
| A site's second delivery | Asked about unless waybill numbers differ. | The earlier test of similar names and totals, which counted a renamed and edited delivery twice. |
| Equal deliveries without numbers | One delivery only with the same device and file name, which the sum notes. | A question for all, which would follow every repeated command. The name alone, which was built first: crews send a form under its own name from many devices. |
| History | A past day of 50 sheets or more gets a stored summary, whose version is a hash of the events that name it. | Listing all days, which grows without bound. |

A summary must not hide a late sheet. Its writer first stores a hint and then lists the day. The sender of a late sheet first saves it and then reads that hint, and ends the summary's version if it exists. One of the two sees the other.

## Speed

Sending a sheet fell to 243 ms on field links: the job, and then the claims of its sites, which only its output names. They are now [claimed beside the job](sheet-lookup.md).

Summaries alone left a sum of 1,000 sheets among 15,000 at 7.3 s. I had assumed that the transfer dominated. But a reply to a listing scans at most 512 records, selected or not, and each of seven members had 45,000 with the hints: about 100 round trips. A larger budget would hold the event loop for longer than today's 2 ms. So a member now answers one request in up to 16 such steps, each with its own reply, unless the mesh is congested. The sum takes 1.75 s. An [index of IDs](listing-index.md) has since replaced that scan.

## The property test

`TestSumEqualsWhatTheCrewsMeant` plays crews who know what they mean, on three services over an in-memory mesh with crashes at any step, outboxes that flush in any order and twice, clocks six hours apart, and forks. A coordinator answers only what a sum asks. Each sum without a question must equal the model, which shares no code with the resolver. With `-seeds 1500` it compares about 21,000 sums, after 7,700 answers, 9,100 interrupted requests and 1,400 merges.

It found that a copy which was queued before an assignment counted in the day that the sheet had left. The first fix remembered only the day for which the sheet was sent; three seeds of 1,500 then showed the same after a second assignment, so the evidence now lists every day in which it has been. The model leaves out what no rule could get right: an edit that is sent as a new sheet while its original is assigned or withdrawn elsewhere.

It missed one error, because its crews never rename a file: a withdrawn delivery that was sent again under another name counted unasked. A fault fuzzer on real nodes found that, and the sum now asks. Tests by other models found that `WB-123` and `123` passed for two waybills, and that a log without dates counted its old rows again. Hashes of a file's first lines were built for that, and dropped for `tally`'s digests of rows, which also cover workbooks. An end-to-end test found another error, which gave no wrong total: a late correction of a replaced sheet put the current one in question too.

## Conversion

The `legacy` package holds the old resolver, frozen, and writes events that give the same states. It then resolves those with the new rules, and adds a confirmation or a stored question wherever the two differ. A manifest names the records that it covers, and one that covers more supersedes it, so records that a merge brings later cause another conversion.

To check it, the old service's tests dumped their meshes and sums: 3,254 states of 314 tests, random histories included. 32 states of 13 tests differ. In most, a job with its own ID was assigned beside a sheet with the same file, and the old result depended on which day had been summed first. In the others the new sum asks where the old one did not, or calls a copy withdrawn instead of a duplicate. [A later check](sheet-conversion.md) decides each kind. The last state of each of the other 301 tests is the fixture of `TestConversionKeepsEachSumAndQuestion`.

## Wrong guess

The design was expected to delete half of the package's 5,576 lines. The service and the resolver have 5,740, and `legacy` 1,839 more, which can go once no release with the old records is supported. The repair paths are gone, but the rules that users know, such as own IDs, revisions, assignments and undo, are most of the code, and senders and summaries are new.
