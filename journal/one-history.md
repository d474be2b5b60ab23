# Restored disks, clones and forks

## Problem

Three restored backups of a mesh's first three devices formed their own mesh beside the running one, with no partition, and committed a second outcome. So did a restored founder, and five boots of one SD-card image. Hashes of the last 64 views and of the first ones were the only check, so two such devices rejoined by snapshot 340 views later and served other bytes. One cut-off device that ran the severe recovery step silenced each member of the majority that later contacted it. No test covered any of it.

There are three layers now, because each misses what the next catches.

## 1. Know that the directory is a copy

| Signal | Verdict |
| --- | --- |
| Inode number | ext4 reuses it at once after a delete and a copy, and FAT invents one at each mount. Used only on macOS and Android. |
| Change time | `chown -R` after `sudo ceres init` would raise a false alarm. |
| Birth time of an empty file | Chosen. No call sets it on Linux. |
| A counter outside the directory | There is no writable place that all platforms have, and a disk image includes it. |

`rsync` skips a file that has not changed, so the file gets a new name at each start and stop. A backup taken during the last run of a device that then crashed, and restored in place by `rsync`, is still missed.

Three kinds of backup passed that check, and each committed a second outcome with real processes.

| Backup | Rejected | Chosen |
| --- | --- | --- |
| Hard links | A link count above 1: it flags the original, and is 1 again once the original is deleted. | Extend a stamp to one byte before deleting it, which every link sees. |
| 0.1.0, without a stamp | Treat every such store as a copy: each upgrade would need a recovery. | Pebble creates an empty marker file at each start, so its birth and modification times agree unless it was copied. A copy that resets the modification time is missed. |
| Btrfs snapshot | `f_fsid` on all file systems: some derive it from the device number, which can change at a boot. | `f_fsid` on Btrfs only. |

A copy keeps its ID, because a false alarm on all devices must not cost more than a mild recovery. Forbidding its vote outright would have stopped a mesh of two with one restored device. So it counts, provided that the other votes meet every majority by themselves.

## 2. Look for the mesh

An image of a disk looks current. A restarted process therefore keeps out of rounds without a quorum for 3 s. The founder of a one-member view knows no address, so the members must find it: together they probe 16 addresses of absent members and unlisted contacts a second, whatever the size of the mesh. A mass restart takes about 1.3 s longer for it (calculated: the first election was at 1.75 s).

The probes also ended a stall in which two joiners knew only each other and a cut-off founder.

The transport refused a peer with its own device ID, without authentication, so two boots of one image could not act on it. It now opens a session, with the incarnations deciding the direction of the nonces, and the core picks one to keep the ID.

## 3. Detect the fork, and end it

| Option | Verdict |
| --- | --- |
| Keep the hash of every view | 8 bytes a second under churn, in every snapshot |
| Hashes at exponentially growing distances | Two devices rarely hold the same epoch, and a recent fork falls between the samples |
| List only the views that were composed with restarted votes or by a recovery | Chosen. Paxos among processes that remember their votes cannot fork, so one side of any fork has such a view. The list grows by a few entries per total power loss. |

The last entry replaces the view's hash in the envelope, so any older message can be checked, at any distance. Old disks may first decide a change that they had accepted, which starts no branch; the next view does, so each entry also names its parent.

Who stops was harder than detection. The rules from here on were later replaced by a [merge](merging-forks.md):

- *The side with fewer present members* would let a remnant absorb, one by one, the devices of a mesh that is being switched on in the morning. The count includes absent members.
- *The smaller count, always* would let one returning device with a stale view stop a mesh that was rightly recovered. The winner must have a majority at that moment. Until then both sides only refuse each other.
- *The whole count* let a remnant win that abandoned only as many devices as it had to: of 30 devices, 12 counted 23 against the 21 of the other 18. Ranking by present members fixed that, and failed the morning case above with 13 of 30. So the severe step evicts the silent members, and those that stay absent do not add to the rank.
- *A tie lost by any device without a majority* stopped a restarted member of the winning side too (32 of 60 seeds failed), and clones gave up their IDs on both sides (19). Both now follow the branch's hash.
- *Stop and wait for an operator* needs a person at each device, and a way to tell the members that cannot reach the winner. A device that sets its store aside and rejoins as a new one carries the news to its former peers by the ordinary probes.

At first the losing device rejoined empty. A review showed the price: when the nine holders of a shard recovered alone and lost, no device had a job from before the cut, and no list named it. At a 60/40 cut that is 7 shards with all their history (calculated). The device now keeps its records from before the fork. It cannot keep their coverage, because a later ballot of its own history may have overwritten a record, so such a shard still needs the severe step, which then loses no outcome.

Abandonment moved from the transport into the core, where the receiver can compare histories before it obeys.
