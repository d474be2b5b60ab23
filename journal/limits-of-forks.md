# The wrong answers of forks that no design avoids

Three of the six limits that were listed for forks turned out to be avoidable, so the others were examined again. Each proof gives two runs that the deciding devices cannot tell apart, and a promise that demands opposite answers in them.

## Disk images out of range

*Run A:* all devices lose power at time t, and restart. *Run B:* their disks are imaged at t, the originals go on and commit job J, and the images start out of range, on the same or indistinguishable hardware. The restarted devices have the same disks and get the same messages in both. P4 demands that they accept J in A, and P2 that they refuse it in B.

| Way out | Why it fails |
| --- | --- |
| Recognize the image | It is done wherever anything differs: birth times, the machine ID, the board's serial number. An image that is written back to its own card differs in nothing. |
| A monotonic counter outside the disk | Raspberry Pis and most old laptops have none, and it would be a write per commit |
| The clock | The time since the last write is as long after a night without power |
| Ask the operator after every total power loss | It stops every mesh each morning, and whoever restored the images would give the same answer |

## The severe step beside devices that still work

*Run A:* the majority is destroyed. *Run B:* it is cut off, and commits J. The minority hears nothing in either, and its operator gives the same command. The step exists so that A accepts new IDs, and J is one. Refusing all IDs that might be used elsewhere refuses all IDs. A namespace for each history would give the same J two outcomes under two names, and break the retry of P3. What can be done is done: the step never runs by itself, refuses while a named device answers, and needs `--force` below a third.

## A side that has shut the other out

*Run A:* the excluded devices are an honest camp that has committed J. *Run B:* a thief has the same devices, has taken the severe step, and claims J falsely. Keys, disks and messages are equal. To keep P2 in A, this side must refuse J, or wait. In B the thief repeats that for every ID, which breaks the promise that a revoked device cannot stop the mesh.

A middle way was considered: pause at the first contact until the operator runs `recover --abandon-fork`, as for [a loser that cannot move](waiting-for-a-loser.md). But the revocation or replacement already *is* the operator's decision to go on without those devices. Asking again would let a stolen device stop the mesh at a time of the thief's choice. Both sides report `fork_refused`, and the refused one stops.

## A restore without the administrator key

*Run A:* backups are made, and all devices are later restored from them. *Run B:* the same, with a revocation in between. No restored disk differs, and the revoked device must be admitted in A. Only something that outlasts the restore can tell: a surviving disk, or [the record beside the key](ordering-administrator-commands.md). `recover` cannot demand the key, which may be among the things that were lost, and restored images need no `recover` at all.

## An abandoned device beside a small remnant

This one is a stall. *Run A:* three of four devices are lost, the fourth takes the severe step, and one of the three turns up. *Run B:* the three were only switched off for the night, the step was a mistake, and the first of them starts. It sees the same in both. If it joins, so will the next, and in B the outcomes of one cut-off device replace those of the majority. So it waits, and its `status` names the command that says which run this is.
