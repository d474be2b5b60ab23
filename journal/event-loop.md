# The node's event loop

## Problem

The protocol core is single-threaded, but its events come from many goroutines: the receive loop, HTTP handlers, executions, the store's commits and the timer. Each hand-off between goroutines can wake a thread, which costs more than a typical step. Two loads matter: many processes with one thread each and sparse traffic, and a few saturated processes.

## Options

| Name | Design |
| --- | --- |
| mutex | Each goroutine locks the core, runs its own step, and flushes. |
| goroutine | Posters append to a queue; one goroutine runs all queued steps and flushes once per batch. |
| inline | A poster that finds the loop idle runs its own step. Events that arrive meanwhile go to another goroutine as a batch. |

Mesh CPU per job in ms, from `ceres bench` with 1 KiB jobs on a RAM disk and 8 cores, three runs of 4 s each. The machine was oversubscribed by other work (load average 30 to 125 on 32 cores), so rates are meaningless and differences under 5% are weak. The variants ran at the same time, except in the second row, where they alternated.

| Load | mutex | goroutine | inline |
| --- | --- | --- | --- |
| 5 nodes, 4 threads each, 100 jobs/s | 7.23, 7.02, 6.61 | 8.31, 8.27, 7.84 | 7.47, 7.22, 6.52 |
| 5 nodes, 3 threads each, 256 clients | 1.62, 1.60, 1.40 | 1.45, 1.33, 1.29 | 1.38, 1.47, 1.39 |
| 5 nodes, 1 thread each, 128 clients | 1.51, 1.41, 1.38 | 1.39, 1.37, 1.39 | 1.44, 1.40, 1.41 |
| 30 nodes, 1 thread each, 60 jobs/s | not run | 12.14, 12.16, 11.42 | 12.85, 12.27, 12.08 |

The guess was that inline would win everywhere. It saves 10 to 17% over the goroutine with several threads and sparse traffic, which is a real device's usual state, and avoids most of the mutex's cost under saturation. With one thread it loses slightly. There the hand-off wakes nobody, and an inline poster is never interrupted, so no batch forms.

## Choice

Inline with several threads, and the goroutine with one; the two differ by one condition. Against inline alone, on the last row's load: 11.05, 10.43, 11.32 against 11.04, 11.42, 11.42.

The queue refuses messages and client requests beyond 8,192 events or 16 MiB. A batch is at most 1,024 steps, so that replies do not wait behind a long queue.

## The timer

One timer serves the core's earliest deadline and the store's late commit. It is reset whenever that deadline changes, also to a later one, so it never fires for nothing. On the last row's load a timerfd (`internal/node/timer`) cost 12.85, 12.27, 12.08 ms per job, and `time.AfterFunc` 13.57, 12.77, 13.01.

An idle member of a two-device mesh, with one thread and discovery on, was scheduled 11 times in 10 s and used 2.4 ms of CPU.

## Where the time goes

Five saturated single-threaded nodes, as shares of the node processes' CPU: sending datagrams 19%, the protocol's steps 28% (store lookups are 4 points of that), store commits 11%, flushes and compactions 9%, receiving 10%, HTTP 9%. The queue itself is below 1%. In a commit, the memtable's skip list takes 7 of the 11 points, so fewer keys per job is the next saving in the store.
