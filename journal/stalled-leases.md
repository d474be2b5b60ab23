# Leases that end when the job makes no progress

## Problem

A lease was renewed for as long as its holder could send. A worker that could not receive kept one for 300 s, until its client gave up. A worker behind a path that drops large datagrams kept one for ever, and such a member in the middle of a chain stalled half of all large outputs, because its status replies counted as supply. And with every worker paused, any number of jobs were saved: 51 of 150 were uncommitted 62 s after the resume.

## Who decides

| Option | Result |
| --- | --- |
| Members refuse evicted proposers | Kept, but it covers only a worker that misses heartbeats too |
| Members bound each holder's tenure | They cannot tell a queue of four long jobs from a stall |
| The holder checks deadlines and releases | Chosen. A device that sends renewals has a working event loop, and devices do not lie. |

Releasing is not enough, because the same device is the first to take over again, or the nearest idle worker. So a stall also delays that holder's takeovers, and keeps the job off that worker for 8 to 24 s.

Simulated field links, 2 s jobs, the worst of 20 runs from the fault to the commit (`TestSavedJobLeavesWorkerThatMakesNoProgress`). The simulator does not forward partial blobs, so 8 MiB takes it about 12 s without a fault.

| The worker | Inline output | 100 KB | 8 MiB |
| --- | --- | --- | --- |
| Cannot receive | 12 s | 14 s | 27 s |
| Hears three members of seven | 14 s | 14 s | 14 s |
| Cannot send its outcome | 16 s | 17 s | 29 s |
| Gets no barrier | 14 s | 15 s | 39 s |
| Loses large datagrams | 2 s | 16 s | 29 s |
| Hangs | 22 s | 23 s | 36 s |

With a deadline from the output's size alone, the two figures of 29 s were 54 s. That allowance now applies only while a majority reports that it is fetching.

Two devices that restarted during each run took one job again and again, because they were idle and first in the group. A job that has lost two leases now avoids devices that joined in the last 10 s: from no commit in 50 s on nine seeds of ten, to 21 s.

## Small MTU in a chain

A receiver cannot tell a black hole from a place in the sender's queue, so the sender says when its chunks go unacknowledged. At first each trial of another source restarted that count, and the successors waited 5 s; now they wait under 4 s. With real processes, 16 jobs of 100 KB commit within 4 s beside such a member, and within 14 s if it is their worker.

## Saving while nothing runs

Refusing everything is the only exact rule, but a crew that pauses its three devices expects a job to be kept. No device knows how many jobs the mesh holds, except through its own share of the records.

| Rule | Result, if a single worker resumes |
| --- | --- |
| Estimate the total from the share; limit 8 | 20 devices saved 15 to 19 jobs |
| Limit 6, up to 10 devices | 10 devices saved 12 jobs of 5 s; two seeds of ten missed 60 s |
| The limit also shrinks with the share | 43 s at worst; 32 s up to 7 devices. Chosen. |

Permits bounded the processor time of saved jobs, but not their uploads. Eight workers saved 32 jobs with outputs of 8 MiB, which need nearly two minutes of a field link. A first rule saved jobs only while outputs like the program's last one fit in 20 s. It failed with no fault at all. Five processes with 8 workers each, on field links, got a burst of jobs with incompressible outputs of 7.5 MB (60 of a new program, or 40 of a known one; one run each, on a loaded machine):

| Rule, each with those above it | New: saved, latest commit | Known |
| --- | --- | --- |
| The first rule | 60, 203 s | 30, 128 s |
| An unknown output counts as 8 MiB; the backlog counts once per group member, who all forward it; a job without room waits in the permit queue, and a saved one keeps its position | 60, over 200 s | 16, 126 s |
| A dispatch no longer gives an unsaved job a permit beyond that | 12, over 75 s | 10, over 75 s |
| The outputs of saved jobs leave first (chosen) | 7, 32 s | 13, 59 s |

The first part of the second row alone made small jobs miss P4, because refused jobs stayed ahead of saved ones in the run queue. The price is that a worker saves only two jobs of a new program until its first run ends.
