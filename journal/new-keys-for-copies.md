# A copy of a data directory draws a new key

**Problem.** Revocation goes by key, and copies shared their original's. One side of a fork could therefore revoke clones that only the other side knew. [The merge waited](revoking-clones-across-a-fork.md) for such clones to leave, with two timers and a list of revoked IDs in the policy, and still shut out a clone that was off, with the jobs that only it held.

| Option | Result |
| --- | --- |
| Wait for missing IDs too | Tried earlier: a former ID of the revoked device stops the merge for good |
| Let the old key certify a new one | No invite is needed, but a thief could make keys that outlast the revocation |
| Give a revoked directory a new key if it has the invite | A stolen device with `--invite-file` in its service would rejoin at its next boot |
| A new key if the invite is at hand, and otherwise the old one | Keeps the loss by default, because crews delete the invite |
| A recognized copy needs the invite, and draws a new key (chosen) | The wait and its timers are deleted |

Both ways of recognizing a copy lead there: another machine or path, and two processes with one ID. The new key lives only in memory until a view admits it, so `--moved` still works after a start without it. It is then stored in the device record, and only afterwards in the key file; a start that finds two keys takes the record's.

**Cost.** A card that is moved to another board no longer joins by itself. The node stops with a message that names `--moved` and `--invite-file`. Clones that an earlier release has admitted keep the shared key, so `ceres revoke` still checks for them. If such a clone was made during a fork that spans the upgrade, the other side's revocation of its original shuts it out, and its jobs must be exported.

**Checks.** `TestRevocationAcrossAForkLosesNoJobOfClonesThatAreOff` and `TestRevocationAcrossAForkLosesNoJobOfAnUnknownClone` on real processes: all 100 jobs of the camp, with no `ceres leave`. The simulator had always given a clone a new key, which is why it never found the bug.
