# The cost of one job in the sandbox

At 16,000 jobs/s on 16 cores, a job has 1 ms of CPU time for everything. The sandbox's floor is one pipe round trip (two writes, two reads, two context switches) plus an instantiation.

All figures are from `internal/node/sandbox/benchmark_test.go` on a busy, shared virtual machine, three runs of each version, alternating. Identical runs differed by up to 2x.

The first version already had warm executors, one reused linear memory that is cleared after the response, one write and one read per frame, and no system call for the time limit. These were not measured separately. It took about 125 µs a job when the two processes were on different cores, and 35 to 47 µs on one. In the first case `perf` put 66% of the samples in the kernel's wake-up and context switch, and no Go function above 2%. Encoding the headers by hand in place of `encoding/binary` could gain a few percent at most, and was not done.

| Change | Benchmark | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Timer slack of 20 ms in the executor | Sparse, executor CPU | 488, 496, 510 µs | 386, 386, 389 µs | Yes |
| | BackToBack on two cores, executor CPU | 35, 71, 77 µs | 51, 53, 54 µs | |
| | BackToBack on one core, executor CPU | 22, 24, 30 µs | 17, 20, 25 µs | |
| `GOGC=25` in the executor | Sparse, private memory | 5.4 MiB | 3.2 MiB | No |
| | GoGuest, executor CPU | 4.9, 6.4, 6.5 ms | 6.4, 6.9, 8.8 ms | |
| Merging data segments | GoGuest, per job | 4.0, 4.5, 4.5 ms | 1.4, 1.6, 1.6 ms | Yes |

**Timer slack.** `strace -c` showed about 15 `nanosleep` calls a job in the two processes. Each return from a blocking read wakes the Go runtime's monitor thread, which then polls every 20 µs. A raw read would avoid that, but the monitor would then wake every 10 ms for as long as the executor is idle, which is worse at two jobs a second. Timer slack is inherited across `fork` and `exec`, so the parent sets it around the start.

**Data segments.** A profile of a Go guest had only 26% of its samples in guest code, and `evaluateConstExpr` at the top. Go's linker splits the data of `tally` into 34,546 segments to leave out zeros, and wazero evaluates and allocates for each at every instantiation. The first attempt merged only ascending segments and gained nothing, because Go's are not in address order. Sorting is safe if none overlap.

**Not done.** Shared memory with spinning would remove the wake-ups of a saturated node, but burns the cores that 1,000 processes share. The package initialisers of the `ceres` binary add about 10 ms to an executor's start, once per 20 s at worst.

## Real programs

Shares of a CPU profile of the executor's code, for a sheet of 40 rows:

| | Total | Guest code | Instantiation | Clearing memory |
| --- | --- | --- | --- | --- |
| `tally` | 2.4 ms | 68% | 19%, half of it table elements | 8% |
| A Rust tally | 0.1 ms | 54% | 28%, likewise | 14% |

Loading `tally` into a new executor costs far more, 86 ms: wazero validates the function bodies again (50%), the entry's SHA-256 is checked (16%), and the machine code is read (15%). Untried: caching the module without its bodies, which needs proof that the loaded code is not compiled from the empty ones, and a CRC as the entry's checksum.
