# Finding a worker that computes wrongly

**Problem.** A script flipped one bit in the guest memory of a worker that ran `tally`. 1,200 L of water committed as 5,494.967296 L, the sum was "complete", and `status` saw nothing. The input was on no disk a minute later, so nobody could have repeated the job. The documents excluded lying members, but not bad RAM, which thousands of old phones will have.

## Options

| Option | Runs per job | Wrong commits | Verdict |
| --- | --- | --- | --- |
| Run every job twice | 2 | None | Breaks P5 (1.05) |
| Run every sheet twice | 2 for sheets | All other jobs | Breaks P5 on a day of sheets |
| Repeat a sample before its commit | 1.01 | 99% of them | 1% of the jobs take another round trip and run, which is exactly the p99 |
| Repeat a sample after its commit | 1.01 | About 100 for a device that is always wrong | **Kept** |
| A checksum inside the program | 1 | None that it covers | **Kept**, for any program |
| Two runs on request | 2 for those | None | **Kept**, as `--verify` |

## The self-check is an exit code

A host import would tie a module to Ceres, and needs other glue in each language. A marker on stderr could come from a user's data. An ordinary code such as 70 or 125 would change existing programs. WASI exit codes have 32 bits, so 0x5E1FC4EC is free, and a program that has it by chance still commits it, after a second run.

At first it shared O3 with crashes, so a failure on an interpreter asked for a fast worker. A mesh of 32-bit devices has none, and one flipped bit would have stalled the job there for good. An engine cannot fail a self-check, so O3 does not apply.

A failed self-check commits nothing, so no sample of commits would ever find a device that runs only sheets. Each one therefore starts a comparison of its own.

## One mechanism for three purposes

Spot checks, verifications and [recomputations](recomputing-lost-outputs.md) are all a *rerun*: a run without a lease, whose result is a digest and never an outcome. Submitting the check as a job under a derived ID would have reused the scheduler. But it stores seven more records for good, shows in listings, and cannot exclude a worker.

## Where the verdict lives

| Option | Fault |
| --- | --- |
| In the memory of the device that found it | Nobody else knows, and a restart forgets |
| On the faulty device's disk | Lost if that device is off at the verdict, or is restored. Naming several needs a survey. |
| In the view's policy (kept) | Each verdict costs a view change and ends that epoch's polls, which is rare |

The entry has the device ID, not the key: one SD card image on a hundred devices shares a key. The price is that a device with a new ID must be found again.

## Who may be accused

x86 and ARM give a NaN different sign bits, and an interpreter may differ from compiled code. So a member announces a *platform*, and only a device of the same one can refute it. The first plan was to ask up to three random devices and hope for a match. For a platform with a tenth of the mesh that succeeds 27% of the time, and costs three runs. With the platform in the view, the second rerun is always a match: in a simulated mesh where every output differs by architecture, 3,034 jobs took 38 reruns, and nobody was accused.

wazero does not report which engine it chose, so the speed score tells them apart: 6 to 12 against 700.

## `--verify` is in the spec

As a field beside the spec, like the origin, the first submission would win. A request with `--verify` could then get an unverified outcome, from an earlier or a racing submission, and each client would have to notice. In the spec that is a mismatch. It also needs no change to records, takeovers or the outbox, and J6 keeps its meaning.

## What the simulator found

| Failure | Fix |
| --- | --- |
| A rerun of 10 s was abandoned after four lost polls, which took 50 ms on a fast link | An accepted rerun waits 3 s of silence |
| Reruns of unsaved jobs kept those of saved ones out for over 60 s | A worker reserves room for urgent reruns, and starts them first |
| A verification went to an interpreter (147 s) while the fast workers were cut off, and stayed there | It moves when a fast one returns. A third vote never goes to a slow worker if two fast ones can start again. |
| The only third device left during a tie, and the proposer waited for good | After 15 s without a worker the job starts again |

A test with real nodes found one more. If the third device was paused during a tie, the job moved on and the evidence was dropped, so the faulty device stayed. A tie now goes on as a spot check.

A test of refusals at 70% load went from 4.63% to 5.04%, over its limit of 5%, and spot checks were the obvious suspect. That was wrong: on 600 seeds it is 4.57% before, 4.61% with the sample at 0, and 4.65% at 1%. Long checks wait for a lull all the same.

## What remains

- Two devices with the same defect outvote a healthy one. Flipped bits are independent, but a miscompilation is not.
- The only device of its platform cannot be found, unless its errors fail a self-check or a verification, which then protect the result.
- Corruption in the node process, after the run, is outside all three checks.

## Tests that sampling made flaky

A spot check is random, so a test that it disturbs fails about once in a hundred jobs. One such failure showed that a mesh with one worker kept a sampled job's program on a full disk for two minutes; no check starts there now. Running the short tests once with `SpotCheckShare` at 1 found two more, which expected an exact count of failures and an input's deletion while the other workers were paused. Repeat that run after changing the checks; only the two tests of `bench`, which judge P5, should fail.

## The first checks, and forks

A device that computes every job wrongly committed about 100 results before its first check. Checking the first jobs at random with 4% was rejected: by chance it exceeds P5's 1.05 in about 1% of short runs. Instead the gaps between a worker's checks are bounded by 32, 64, 128 and 256 runs. By a Monte Carlo calculation:

| | Before | After |
| --- | --- | --- |
| Runs until a worker that is always wrong is checked | mean 100, unbounded | mean 27.5, at most 32 |
| Share of the first 32, 100, 1,000 and 10,000 runs that is checked | 1% | 3.25%, 2.3%, 1.2% and 1.09% |

That was costly in the scenario with two architectures that differ in NaNs, where each check disagrees and costs further runs. The first rerun now prefers the worker's platform, which lowered its 88 checks to 48 in about 3,000 jobs.

A verdict of a fork's losing side is now merged with its jobs. The faulty device also keeps a marker file, because it rejoins under a new ID.
