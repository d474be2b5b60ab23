# Defaults that only had a warning

Before the release, each caveat in the manual was read with one question: can the default give a wrong result, lose data or leak?

## Changed

| Caveat | Options | Result |
| --- | --- | --- |
| Without birth times, a restored backup counts as current | The change time, which `chown` and `cp -al` alter on the original; the inode number, which is reused; counting every start as restored, which needs an operator after each power cut; **the inode generation** | On ext4 with 128-byte inodes, a restore with `cp -a` was ready before, and now reports `restored`. A remount and `chown -R` raise no alarm. exFAT through FUSE has neither property, and keeps the warning. |
| The administrator key stays on the founder | Requiring a second drive, which a first trial lacks; **`init --admin-key`** | The field guide's key never touches the founder's flash memory. Without the flag, `init` says to move it. |
| On FAT every user can read the keys | Refusing to start, which stops devices that work today; **refusing only to leave the administrator key there** | A device key can be revoked, and that key cannot be replaced. A private parent directory, as under `/media/USER`, counts as protection. |

## Kept

| Caveat | Why |
| --- | --- |
| `tally` does not recompute `IF`, `SUMIF` or lookups | Manual and unfinished calculation are refused already. What remains is a program that edits a cell, keeps the results and marks nothing. In such a file LibreOffice displayed the same stale 20 that `tally` counted. Refusing all other functions would refuse most ledgers. |
| An unchanged stock count of yesterday counts today | A person has sent it for today, it is labelled, and a real count then raises a question. A delivery is asked about. |
| A guest can withdraw a sheet or replace `floods` | Most crews have only the page. Both actions ask first and delete nothing, and a site without its stock count makes the sum incomplete. |

## Two findings beside them

`ceres status` had become 11 ms slower. **Wrong guess:** package initialization, in which no package takes 1 ms. kong analyzed all commands at each start, with 39,000 allocations. With only the named command's grammar, the median of 101 alternating runs without a node fell from 45 to 18 ms on a loaded machine, and its CPU time from 47 to 16 ms.

On two cores, `go test ./...` passed the 10 minutes that it allows a package, in the simulator's tests (870 s of CPU time) and the end-to-end ones. A test cannot raise that limit, because the go command kills it a minute later. So the longest tests are skipped below 8 cores, unless `-run` selects them.
