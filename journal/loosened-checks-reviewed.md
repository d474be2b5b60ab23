# A second reading of checks that had been loosened

Found by an audit of the tests that changed between 53b4c6b and 43c938f. The reader wrote none of those changes. Where possible, the old check was run against today's code.

| Change | Verdict | Reason |
| --- | --- | --- |
| The evening test needs 7 of 9 devices, not 6 (5b472ad). | Confirmed | The old number rested on a count that let a minority commit ([majority.md](majority.md)). The six are 4 restarted disks of a view of 7: a bare majority, without the last deciders, which P4 excepts. The test checks that `status` names the remedy. The guarantees wrongly said "up to 70%", and now give the numbers of small meshes. |
| Three tests of the removal budget were deleted (5b472ad). | Confirmed | They asserted a mechanism that is gone, and that stopped connected majorities. New devices count toward a majority. `TestOnlyOneSideCommitsAfterAFastTurnover` has the scenario of one, and requires a single history. |
| The exemption `deciders-stopped` (a4191c7) | Confirmed | It is P4's morning without the last deciders, and is counted. |
| The exemption `deciders-cut-off` was called unavoidable (a4191c7, 4366079). | **Not confirmed** | Those devices run, and the share depends on `MinViewShare`. Both other settings were tried and are worse ([majority.md](majority.md)), but nothing proves that no design does better. It became an open bug again, until [a proof](gradual-move.md) was found. The exemption stays, and is counted. |
| `forked-ballot` and the three `withdrawn-` exemptions (241c16b, f6b7f9c, a384ba8) | Confirmed | V7 puts such a `Done` directly below the ballot of the `Saved`, with no ballot between, so it overrides the same versions. The old check compared ballots alone. The exemption needs that exact ballot from before a recorded fork, and spec and payload are checked. The other three count what was waived silently. |
| The winner's writes are also sampled at the healing (8cd748a). | Confirmed | C7 clears the flags that the check read, so it took a working side for idle. The loser is sampled at the same time. |
| Without a worker, a merged saved job need only be on a majority (8cd748a). | Confirmed | P4 presupposes a worker. P1 is still checked, and the case is counted. |
| A starved job's client may give up (e56edad, 5fff7cf). | Confirmed | Only if every run outlasts the client's 20 s. The job must still commit. The old check fails 1 of 100 seeds, on a job that was never reported as saved and did commit. |
| The listing client fails over (e56edad). | Confirmed | Only from a process that has stopped or has never been a member. The old form fails by asking a device that has not joined, which rightly refuses. |
| A set-up retries after `no_worker` (59da264). | **Restored** | It passes 300 seeds without the retry. |
| Images start one by one (8b6150a). | Confirmed | The harness passes only running nodes as `--peer`. Started at once on new addresses and without discovery, an image can know no address, which P4 presupposes. The old form passed once, and then hung. |
| One retry after `pthread_create failed` (eb16254, 2c0a052) | Confirmed | With cgo that is an error of the device and no outcome, and a node runs the job again. Only that message is retried, and the counts and the output are still checked. The old form passed 10 runs, so the case is rare. |
| Memory budgets of 48 MiB (1ff7a03) | **Restored** to 24 and 32 MiB | They pass 25 runs, and the first also passes at 12 MiB. |
| The output-order test needs 3 runs, not 4 (495eb22). | **Tightened** | Admission rightly delays the fourth run. The test now also requires that all four jobs commit, with one run each. |

Without `forked-ballot` and the two changes of 8cd748a, 3,000 new seeds passed. Their cases are rarer than that, so those verdicts rest on the reasons alone.

`TestKnownBugInlineInputsOverloadTheUplinkOfADeviceWithoutWorkers` failed about 70 of 150 seeds with `never-committed`, because no client read the jobs that were answered as saved. It now reads them after the load, and the deadline applies as before.

`TestSupersededOutputOfALateHolderIsSaved` failed 1 to 5 of 24 seeds. The winning side had no record of a few jobs of the set-up's burst, so nothing superseded their outputs. The set-up now submits those again, and requires that all commit.
