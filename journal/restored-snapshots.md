# Originals that return to their images

## Problem

Images of a mesh's last view start while the originals are off. The views then equal those of a power cut, so no fork shows. An original that returned was a voter with records that its group lacked, or a former holder that dropped them: [0 to 8 of 20 jobs](merging-forks.md#forks-without-a-branch) were lost without a report.

## Options

| Option | Verdict |
| --- | --- |
| Verify only the devices that took no part in the branch | Rejected on paper. A member that has copied from a late original vouches for its records, although the rest of the group lacks them. |
| C7 unchanged after every branch | Not built. It lists 32 bytes per outcome after each power cut, hides the outcomes of a blocked shard, and makes every later newcomer ignore writes until it has copied its shard. |
| C7 with one fingerprint request per shard and member | Built. After a power cut of 10 devices with 10,000 records on a lossy link, saved jobs missed their 60 s in both seeds. |
| The same, but the catch-up's own comparisons count, and shards with an uncommitted record go first | Chosen. That test passes, and copies that are equal need no further message. |

The fingerprint was the XOR of the keys. That misses the likeliest conflict, a crew that sends the same batch to the images again, so it now includes the execution IDs. A store of an earlier release is scanned once for it.

A `Saved` with another spec was replaced silently, because only committed records were disputed. The register now reports that.

## Clones

In my first scenario the originals started all at once beside their images, and 8 of 54 seeds failed. In those that I traced, a join had replaced the running member before the two could exchange priorities. Whole groups were then swapped for disks without their latest writes, with no branch, and in one seed both copies of most IDs gave them up and the mesh stopped. The leader now drops such a join while the listed process answers, and the joiner asks that process directly.
