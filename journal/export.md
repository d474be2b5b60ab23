# Export without a majority

## Problem

With two of three nodes stopped, `ceres get` answered for a known ID, but `ceres list` failed although the last device stored every outcome. Once a mesh was packed up, no command could read its results.

## Options

| Option | Verdict |
| --- | --- |
| `ceres recover`, then `list` | Changes the directories, and abandons devices for good in order to read. |
| A local mode of the listing in the node | Needs a running node for each directory, and starting one writes to it. It cannot combine directories. |
| Copy each store, and open the copy | Needs the disk space twice. |
| Open each store read-only, without pebble's lock | Chosen. Pebble creates `LOCK` even when read-only, so the file system's `Lock` is replaced. Beside a running node, the commit counter shows a torn state, and a deleted table is a reported read error. |

Only the last was built.

## What directories prove

Reading records is easy; knowing that there are no others is not. A shard is complete if all three hold:

1. **Closed epochs.** The union of the directories' coverage has every epoch before the latest view. Coverage reaches the disk after its records, so this is true of old disks too.
2. **The open epoch** has no coverage. Each confirmed write is on a majority of the group, so the members without a directory must not be one.
3. **No later view.** A successor needs a sealed majority, so the members that are sealed or missing must not be one. If no member is missing, seals do not matter: none has installed the successor.

When a mesh is shut down, a whole group can stop just before the last view change, so that nobody covers the epoch that it closed. About half of such shutdowns of eight nodes then reported gaps. Rule 2 now also proves that epoch, from the directories that stopped in it: they have not dropped the shard.

Coverage alone would call one directory of three complete, although the other two can commit without it. Rules 2 and 3 count a directory that is one view behind, because a device may stop during a view change, but none that is older, which may be a backup.

A committed flag is trusted under the conditions of C7, with the latest recovery that any directory knows, and only for ballots before any fork. The export does not select the highest ballot among uncommitted outcomes, as J2 would: that outcome is not committed until a majority accepts it.

Shards are merged one at a time, so memory does not grow with the history.

## A missing log

Pebble reads a missing or truncated log as a write that a power loss interrupted. Directories copied without `*.log` exported 10 of 200 jobs as complete.

| Option | Verdict |
| --- | --- |
| Require a log with a commit | Misses a truncation, and is wrong just after a forced flush. Kept for the stores of earlier formats. |
| Require the stamp that the store names | Misses up to a minute before a crash. Not built. |
| Write the commit count to a second file with each commit | Dirties a second inode on the path of every acknowledgement. Not built. |
| The same from a timer, 0.5 s later and without a sync | Chosen. The count follows the log's sync, so it never accuses an intact store. |

## Check

Six processes with groups of three, under load, with one kill and restart and one eviction. The mesh was then stopped in three ways, and all 63 subsets of the directories were exported. A claim is an acknowledged job whose shard the export called complete; it is false if the job's outcome is absent.

| End of the mesh | Jobs | Claims | False | Any five or six directories |
| --- | --- | --- | --- | --- |
| One frozen, then all killed under load | 841 | 21,866 | 0 | No missing shard; 1 or 2 unconfirmed records |
| SIGTERM, one after another | 745 | 19,370 | 0 | Complete |
| SIGTERM, all at once | 969 | 25,194 | 0 | Complete |

## File names

Escaping an ID reversibly can triple its 256 bytes, and needs rules for case, normalization and trailing dots. Numbering on collision makes a name depend on the order of the jobs. A lossy readable stem with 80 bits of the ID's hash needs neither, and exclusive creation turns a collision into an error.

## From the mesh

A listing omits stderr, the worker and the execution ID, so each job is read once more, and both sources write identical lines. That makes the mesh about three times slower than the directories ([timings](#timings-of-the-command)). Following repeats the listing, because the protocol has no feed of commits. A feed would be cheaper on a large history.

100,000 outputs took 27 s in one run to a virtual disk, and 4.3 to 4.9 s to a RAM disk, because each file is synced.

## Timings of the command

Three runs of the command, with three nodes, a RAM disk and `GOMAXPROCS=3`, on a shared 32-core AMD EPYC virtual machine. On a disk, each file also costs a sync.

| Jobs | From the mesh | From three directories |
| --- | --- | --- |
| 100 of 300 bytes | 0.08–0.10 s | 0.16–0.17 s |
| 20 of 8 MB | 0.21–0.23 s | 0.21–0.25 s |
| 100,000 of 300 bytes | 11 s | 4.7–6.1 s |
