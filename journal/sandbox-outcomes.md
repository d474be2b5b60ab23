# Telling the job's failure from the device's

Two requirements conflict. A failure that is committed must be the job's own, and a saved job must reach an outcome. So each way in which an executor can die needs a verdict, and "retry" is wrong for any death that a module causes on every device. [device-independent-outcomes.md](device-independent-outcomes.md) has the later rules for slow and damaged devices.

## Time

| Option | Verdict |
| --- | --- |
| Context deadline in wazero | Not built. It counts wall time, so a frozen device reports a false limit, and it checks only at loop heads. |
| A CPU timer in the executor that sends SIGKILL | Not built. Linux only, two more system calls a job, and the parent still needs a watchdog for a frozen executor. |
| The parent reads the executor's CPU clock every 250 ms while a job runs | Chosen. One mechanism finds both the limit and a stall, and a short job never reaches the first poll. |

A stall is the sum of the *nominal* delays of polls that saw no progress. Summing wall time would declare a stall whenever node and executor wake from a freeze together. If only the node is frozen, nobody kills the guest, so the executor also reports its CPU time and the limit is applied to that. `GOMAXPROCS=1` keeps a concurrent garbage collector off the process clock. An endless guest ends after 5.27 s of wall time.

## Executor memory

An executor that hits `RLIMIT_DATA` dies with a Go fatal error. That proves nothing in a used executor, whose heap earlier jobs have fragmented, so the job runs again in a new one, and only a second death is an outcome. Each executor first maps and unmaps the whole cap, so that a device that cannot provide it fails at start, as a device.

The tests found four wrong guesses:

1. `GOTRACEBACK=none` does not suppress the stack traces of a runtime `throw`. The last 4 KiB of stderr lacked "out of memory", and a compile bomb would have been retried forever. The parent now keeps the first 300 bytes.
2. An absolute cap is not a fixed allowance. A fresh executor has over 80 MiB of mostly untouched data mappings, and a cap of 100 MiB left no room for linear memory. The cap is now added to what is mapped at start.
3. In about 1 run of 15, Go 1.26 did not report the failed allocation but faulted at address 0 inside the garbage collector. That was classified as a trap. A fault at address 0 now counts as out of memory; 60 further runs passed.
4. In a binary linked with cgo, thread stacks count against the cap, and a four-thread compile died of `pthread_create` first. That message can also be a device's process limit, so it is no verdict; any such death repeats the compile on one thread.

## Modules

The scan refuses what is cheap to see: locals, function size, tables, initial memory. A module of 10,000 locals live across 20,000 loops passes it and ran for nearly 7 s before it hit the memory cap, so the caps on the compiler are needed as well. Verdicts are remembered in memory, or each job would pay for the compile again.

Refusing `table.grow` needs a decoder for every instruction. Writing a maximum into the table section needs ten lines and is legal, because a grow may always fail.

## Cache

wazero has a CRC over the machine code but none over the function offsets before it, so one flipped bit could run the wrong function. Each program has its own cache directory with a SHA-256 of its files. The price is one wazero runtime per loaded program.

There is no lock between processes: a frozen holder would block all others. Two processes may compile the same program at once, and the first rename wins.
