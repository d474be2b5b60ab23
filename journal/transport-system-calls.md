# The cost of a datagram

## Problem

With 1,000 processes, each handles a few dozen datagrams a second, and nearly every one finds the process asleep. A back-to-back benchmark (10 µs a datagram) hides that cost.

A throwaway program measured it: 100 processes with `GOMAXPROCS=1` on loopback, each sending 200 bytes to 7 random peers about 5 times a second, and answering from a second goroutine. The figures are CPU time and voluntary context switches for each datagram, sender, receiver and load timer included. Variants alternated, three runs each, on a 32-core virtual machine at a load average of 10 to 15.

## Socket calls

| Variant | µs | Switches |
| --- | --- | --- |
| `net.UDPConn`, one datagram a call | 173, 162, 172 | 2.55 |
| `recvmmsg` and `sendmmsg` through `Syscall6` | 180, 160, 170 | 2.56 |
| **The same through `RawSyscall6`** | 101, 87, 90 | 0.92 |
| Raw, but reading until `EAGAIN` | 100, 89, 97 | 0.92 |

The guess was that batching would matter most. By itself it gains nothing on sparse traffic, and skipping the final `EAGAIN` call is within the noise. The gain is in bypassing the runtime's system call entry, which wakes the sleeping monitor thread (sysmon); that thread then polls at 20 µs until it finds the process idle. The sockets are nonblocking, so a raw call is safe.

A sleeping monitor thread preempts nothing, so a receiver that always finds a full batch could starve other goroutines. After a full batch the next call is an ordinary one.

The gain applies only to wake-ups in which nothing else makes an ordinary system call. One that writes to disk pays for the monitor thread anyway.

## The link emulator's timer

The same program with `delay=25ms,jitter=5ms,loss=1%,rate=20mbit`:

| Variant | µs | Switches |
| --- | --- | --- |
| Runtime timer, packets released up to 1 ms early within their jitter | 178, 210, 182 | 2.69 |
| Runtime timer, no early release (an earlier series, against 185, 184, 190) | 187, 185, 194 | 2.77 |
| timerfd, exact | 165, 181, 159 | 2.17 |
| **timerfd, packets within 1 ms share the later wake-up** | 159, 158, 171 | 1.93 |

Early release was a wrong guess: the runtime's poller already rounds to milliseconds. It would also have made the emulated link faster than specified. A timerfd in the poller (`internal/node/timer`) does not wake the monitor thread, and saves 13% by the medians.

Emulation still costs about 70 µs a datagram, one wake-up, which a real link would not. Delaying at the receiver would not remove it: the arrival would wake the process once and the timer again.

The rate queue is simulated lazily at each arrival, so it adds no wake-ups of its own, yet a control datagram still overtakes queued bulk ones.

## Not tried

`UDP_SEGMENT` and `UDP_GRO`. Bulk data moves at 125 MB/s with both ends on one core, about half of that time in system calls, so they could at most double it on a fast LAN. They would gain nothing at 20 Mbit/s, where datagrams leave one or two at a time.

The priority of DSCP-marked datagrams in a real qdisc was not measured, because the test kernel has no `prio` qdisc. A test checks only that the mark arrives.

## Costs of the transport

On 5 cores of a shared 32-core AMD EPYC virtual machine, over loopback, with both ends in one process and `GOMAXPROCS=1`. Ranges of three runs:

```sh
go test -run '^$' -bench 'Requests|FirstContact|SetMembers|Handshake' -cpu 1 -count 3 ./internal/node/transport
```

| Operation | Time | Allocations |
| --- | --- | --- |
| 200-byte request and its reply | 17–18 µs | 0 |
| The same, 32 in a batch | 1.8–2.0 µs | 0 |
| 1,100-byte request and its reply, 32 in a batch | 6.4–7.6 µs | 0 |
| 16 KiB request and its reply | 115–127 µs | 4 |
| 1 MiB request and its reply | 6.9–7.7 ms | 8 |
| First contact with a member, one end | 48–50 µs | 850–880 bytes retained |
| Handshake, both ends | 347–376 µs | |
| Installing a view of 4,000 members | 0.15–0.19 µs | |

An 8 KiB message on a field link arrives in 33 ms (p50), 34 ms (p95) and 102 to 106 ms (p99): `go test -run '^$' -bench FieldLink -benchtime 1500x ./internal/node/transport`.
