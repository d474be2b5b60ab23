# Deliveries that look alike: what tells them apart

## Problem

Seven cases gave a wrong sum with exit code 0, and were said to "look exactly like others". For each I asked what else the mesh could know. A case stays only if two histories with different right sums give every device the same inputs.

## Fixed by new evidence

| Case | Evidence | Test |
| --- | --- | --- |
| A second truck with the rows, file name and device of the first | The file's modification time. A person who reports another truck saves the file; one who repeats a command does not. Another time raises the question. | `TestEqualDeliveryIsAskedAboutIfItsFileWasSavedAgain`, and the page's twin |
| An undated delivery counts again in another format, or with a changed row | Digests of single rows. A summary keeps the smallest 8 of each delivery, and `tally` reports the smallest 64. | `TestChangedFileOfYesterdaysDeliveryIsAskedAbout`, `TestChangedUndatedLogIsAskedAbout` |
| A clock is behind while a sheet is queued, and set before the return | The time since boot, which nobody sets, and which runs during a suspension. Go's monotonic clock does neither across a restart or a sleep. | "a sheet that was queued before its clock was set" |
| An acceptance outlasts a return of under 15 s | The sender looks each second, without a message, whether it has slept or changed its connection. | `TestSenderThatHasSleptEndsItsAcceptanceAtOnce` |
| The correction of a rejected file's stray copy | The assignment of the equal file. The property test now includes the case. | "the correction of a rejected file's copy" |

For rows, "any equal row of any earlier day" would ask about nearly every delivery after a week, because loads are round numbers. "Half of the earlier rows" misses a short log in which most rows were edited. So it is half for any day, and any row for yesterday's file of the same name.

A minimum distance between two modification times would spare a question after a script has rewritten a file. I left it out, because a clerk enters two waybills within a minute.

## Cases with equal inputs

| History 1 | History 2 | Why the first one's result wins |
| --- | --- | --- |
| A command is repeated. | A second truck is reported by the same command, on the unchanged file. | Sending a file again must count once. The sender is told, and the sum has a note. |
| `Rice 300` yesterday, and a new delivery of `Rice 310` today. | Yesterday's file is edited to `Rice 310`, and sent as new. | The alternative asks about every delivery of a site after its first day. |
| A phone queues a sheet at 22:00, and is off until 06:00. | Its clock says 22:00 at 02:00, and it is set and rebooted. | The alternative asks about each sheet that spends a night in an outbox. |
| A sender has finished yesterday, and is off. | It is cut off, and queues a correction of yesterday. | A finished day must stay complete when its senders go off. Refusing the correction would lose it, and leave the same sum. |
| An accepted device stays away. | It returns too briefly to exchange a message. | No other device can know of it. |

## A second delivery with other rows is still asked about

Dropping that question was proposed, because a second truck for a site is ordinary. But `waybill.csv` with 100 kg followed by `truck.csv` with 120 kg is both a second truck and a renamed correction, with the same devices and times. The release before events counted 220 kg there, which was one of its ordinary wrong answers. So the question stays, and a waybill column or `--add --separate` avoids it.

## A copy of a sheet that was removed

An independent test found one more case. A delivery had the waybill number 1042 by mistake, and was corrected to 1041. The real 1042, with the same ration, was folded into the replaced sheet and lost. The same happened to a count that was first entered for the wrong site.

A file now repeats a removed sheet only if it has its source or its modification time, or if the removal has seen it. A replacement that keeps the sites and numbers still absorbs copies from any device, unless their file was saved again. The modification time also lets a correction go back to any earlier version, which was refused as an old command.
