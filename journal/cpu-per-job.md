# CPU time per job in a large, sparse mesh

## Problem

In a mesh of 1,000 processes at 2,000 jobs/s, nearly every datagram wakes a sleeping process. T15 allows twice the floor: a program that only sends the register's 35 datagrams and makes its 7 syncs.

The figures are from `ceres bench --nodes 30 --rate 60 --data-dir /dev/shm`, the same 2 jobs/s per single-threaded node, built with `CGO_ENABLED=0`. The machine was heavily loaded, so the variants ran at the same time. 1,000 processes were not measured here.

| | CPU ms per job, three runs | Datagrams per job |
| --- | --- | --- |
| Floor | 3.67, 3.90, 3.85 | 35 |
| a50336b | 6.84, 6.74, 7.01 | 59 to 61 |
| With the changes of throughput.md and the timer slack | 6.33, 5.78, 6.36 | 56 to 57 |
| The same with 60 nodes on field links, one run | 10.07 | 57 |

## Where the time goes

Of the node processes' samples, 21% are in `sendmmsg`, 22% in the Go scheduler and `epoll_pwait`, 15% in protocol steps, 12% in the runtime's monitor thread and its wake-up, and 9% in the store's commit and log.

A datagram costs 0.11 ms here and in the floor alike. So the gap is the number of datagrams: 20 barrier rounds a second cost each member 40, which is 20 per job at this rate. `BarrierInterval` and `BarrierPollShare` trade that against latency; see barrier-rounds.md. Link emulation adds a wake-up for most datagrams, which a real link would not.

## Timer slack

Each log write wakes the monitor thread, which then polls every 20 µs. `syscall.AllThreadsSyscall` can raise the timer slack of all threads, that one included. The protocol's timerfd ignores it. 36 nodes, two runs:

| Slack | CPU ms per job |
| --- | --- |
| 50 µs, the default | 7.10, 7.16 |
| **1 ms** | 6.52, 6.77 |
| 5 ms | 6.34, 6.37 |

The monitor thread also lets the protocol run while a sync blocks the only thread, and needs up to two polls for that. With 5 ms, a real disk's sync could hold up a node for 10 ms, so 1 ms was chosen. With several threads the slack is unchanged, because work stealing sleeps too.

The first trial showed no gain at all. Where a C compiler is installed, `go build` links cgo, and the call then fails.

## Heap growth

Raising `GOGC` whenever collections were less than a second apart also fired during start-up, and raised the mean RSS of sparse nodes from 39 to 44 MiB. The rule now uses the allocation rate.

## Idle cost

100 nodes, 40 s after their start, one run: RSS 31.5 MiB on average and 37.6 MiB at most, of which 9.7 MiB is private and the rest the shared binary; 0.013% of a core; 190 bytes/s sent per node.
