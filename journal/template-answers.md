# How a sheet's job gets its answers

**Problem.** An answer holds for a template on every device, but a job is a function of its input and at most 4 KiB of arguments. The sender must know the template, and which of its answers matter, before the job exists. A queued sheet can raise a question when its sender is gone, and the mesh drops an input after the commit.

## Finding the answers

| Option | Why not, or why |
| --- | --- |
| Pass all answers of the mesh | They exceed the arguments after about 150. |
| Run the job, read its questions, run it again | Columns reveal statuses, which reveal repeats: up to four jobs for each sheet of such a template, every day. |
| Run the module on the sender without a commit | The sender may have no worker, needs seconds to compile it, and a 32-bit device interprets 1,000 rows in 1.5 s. |
| Read only the header natively, and pass the template's answers | Each distinct remark adds an answer, so a template outgrows the arguments. |
| **Link the logic into the node** | Chosen. About 2 ms for 1,000 rows. It reports the answers that it has used, and a fuzz test checks that those alone give the same result. |

The node thus parses a sheet outside the sandbox. The code is memory-safe Go with the job's own limits, at most four readings run at once, and a panic becomes the sheet's error. No total comes from that reading.

## Keeping them current

A listing asks every device, so one for each sheet is too dear. A log of numbered answers needs one read, but a fork gives one number two values. So answers are content-addressed events, which merge by union, and a numbered log of hints only says when to list again. A sheet of a known template costs one read, and most clean sheets none. If a hint is lost, the sum still compares each job's arguments with the answers.

An event names those that its author had seen. Using what the node sees at the time of the request would let the later of two people override the other unawares, and a delayed retry undo a change.

**A hole that I built first:** the node looked for answers only if the sheet had a question. But a column `Arrived` that is empty in all rows has none, and a person had said that empty means "not arrived". Likewise for a total row that is miscalculated on the second day. A reading now also reports whether an answer could matter: `TestAnswerAppliesToASheetWithoutAQuestion`.

## Keeping the file

| Option | Why not, or why |
| --- | --- |
| Never | Each of 40 camps must send its sheet again after headquarters has answered once. |
| Echo it in the job's output | stdout is the documented CSV, and the job would have to buffer 4 MB. |
| Whenever it uses an answer | A changed answer could recount everything, but most sheets become two jobs, and ignored columns, which may be personal data, stay for ever. |
| **Only with an open question** | Chosen. After a changed answer, the other sheets need their files. |
