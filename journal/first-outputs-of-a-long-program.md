# First jobs are saved before their output size is known

**Found by** a simulation of [output admission](medium-outputs-bypassed-admission.md). Fourteen workers behind 4 Mbit/s each save a job of 5 s, whose outputs of 8 MiB need 235 s. This bug is open.

**Cause.** A program's first job on a worker waits one second for its output, and is then saved. Until the run ends, no device can tell this case from that of `TestOutputsThatShareABackhaulAreNoStall`, whose 14 jobs have outputs of 512 KiB and must be saved.

**Tried.** Waiting 6 s passes the test, because no such job is saved any more. But every first job of a long program then has no acknowledgement while it runs, and an unmeasured uplink never saves one with a large output. Thirteen other tests failed, most because no job was saved. A job of over 6 s, or one whose output suddenly grows, would still be saved blindly. A complete fix needs a declared output size.

**Test.** `TestFirstOutputsOfALongProgramCommitInTime`, expected to fail. One seed in three of the random swarm uses a `FirstRunSaveDelay` above `SaveDelay`.
