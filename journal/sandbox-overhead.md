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

## Costs of the sandbox

Ranges of three runs on 5 cores of a shared 32-core AMD EPYC virtual machine. CPU time is the sum of the calling process and the executor.

| Case | Benchmark | Figure |
| --- | --- | --- |
| 1 KB `checksum` jobs back to back, both processes on one core | `BackToBack` | 28 to 34 µs a job; 6.6 to 6.9 MiB private per executor |
| The same with 4 workers on 4 cores | `Parallel` | 34,000 to 39,000 jobs/s |
| One job every 30 ms | `Sparse` | 0.43 to 0.44 ms of executor CPU time a job, mostly waking up |
| `tally` (Go) on its sample | `GoGuest` | 3.4 to 4.2 ms a job; 37 to 38 MiB private per executor |
| First job of a new executor, warm cache | `ColdStart` | `checksum` 7 to 8 ms; `tally` 139 to 151 ms |

```sh
taskset -c 0 go test ./internal/node/sandbox -run '^$' -bench 'BackToBack|GoGuest|ColdStart' -cpu 1
taskset -c 0-3 go test ./internal/node/sandbox -run '^$' -bench Parallel -cpu 4
go test ./internal/node/sandbox -run '^$' -bench Sparse -cpu 1 -benchtime 200x
```

A first `ceres check tally`, which compiles the 4 MB module, takes about 1.1 s, and 2.8 s of CPU time. An executor of the `ceres` binary also maps about 16 MiB of that binary, which all processes share.

### Against wasmtime

Milliseconds, in three alternating runs on that machine, with each runtime called in-process. The Rust program is a CSV tally of 155 KB. wasmtime is the old version 1.0, through `wasmtime-go`, and opens files for stdin and stdout in each run.

| Case | `tally`, Ceres | wasmtime | Rust, Ceres | wasmtime |
| --- | --- | --- | --- | --- |
| Load machine code (wasmtime: from memory, unverified) | 98 to 144 | 9 to 12 | 5.0 to 5.4 | 0.5 to 0.7 |
| Instantiate and run, 40 rows | 3.1 to 3.4 | 3.6 to 3.9 | 0.10 to 0.12 | 0.48 to 0.55 |
| The same, 60,000 rows | 478 to 615 | 266 to 359 | 51 to 76 | 38 to 39 |

### New devices and new programs

Real processes run `tally` on one 32-core AMD EPYC virtual machine with a RAM disk. Three runs at commit `df20524`. The burst needs idle cores: on a machine with a load average of 60 to 90, an earlier build took 5.5 to 9.8 s in nine runs.

| Case (T24) | Target | Measured |
| --- | --- | --- |
| 28 nodes with empty caches join 28 at one site, under 60 jobs/s | p99 ≤ 1 s | 72, 76, 71 ms |
| One of 30 nodes on field links gets a new program, then 2,000 jobs in a second. Time from the upload to the last outcome. | ≤ 5 s | 4.0, 4.0, 4.3 s |

```sh
TMPDIR=/dev/shm go test ./test -run '^$' -bench 'JoiningDevices|NewProgram' -benchtime 1x
```
