# The first job of an executor

**Problem.** At 150,000 jobs an hour, a device runs a job every 24 to 96 s, and its executor stops after 20 s. So most real jobs start an executor and load their program. For `tally` that took 111 to 121 ms, twice the round trip of the lease behind which it could hide. wazero decodes, validates and hashes every function body before it looks for cached machine code, and our SHA-256 of the entry read another 20 MB.

**Limit.** Starting the process takes about 5 ms, and faulting in and filling 16 MB of machine code about 10.

| `BenchmarkColdStart/tally`, on a busy machine | ms |
| --- | --- |
| Before | 115, 114, 122 |
| **The entry holds the module without bodies, and has a CRC-32C** | 44, 46, 45 |
| And no `FreeOSMemory` after the load | 44, 46; not adopted |

Alternating with `83571f4` on an idle machine, it took 38, 40 and 40 ms against 114, 100 and 97.

The checksum detects damage only, since a running executor cannot write to the cache, so a CRC is as good.

## A skeleton must never run

Each of its functions traps, and a trap is an outcome that commits. The prototype counted the entry's files before and after loading, to notice that wazero had missed its cache and compiled the skeleton. That left two holes: the interpreter writes no file, and another process can replace the entry between the two counts. Now a skeleton is loaded only by the compiler, and with a canceled context, so a miss is an error. That relies on wazero's source, not on its documentation, and `TestSkeletonIsNeverCompiled` fails if it changes.

## What remains

Of 28 ms in `BenchmarkLoad`, 10 are the page faults and the copy of the machine code, 2.4 are wazero's unbuffered reads of 8 bytes per function, 3 are the two checksums, and 1.4 the hash of the data segments. wazero offers no way to map the file. Smaller machine code would help most: bounds checks and their inline traps are about 40% of it.

Serving requests from an `init` function would skip a third of the binary's 5 ms of initializers. That is too little to change the start of every executor for.
