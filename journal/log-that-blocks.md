# A closed or blocked log stopped the node

**Problem.** With `ceres node 2>&1 | tee node.log`, the exit of `tee` killed the node at its next line, by SIGPIPE. While stderr was blocked, as after Ctrl-S, 40 queued jobs stayed in the outbox, because the goroutine that logged was waiting.

**Decision.** The `node` command catches SIGPIPE, and writes formatted lines through a queue of 1 MiB. When that is full it drops lines, and reports their number once the log moves again. The exit waits for the queue for at most 1 s.

| Option | Why not |
| --- | --- |
| `signal.Ignore(SIGPIPE)` | An ignored signal stays ignored in the executors. |
| A queue of `slog.Record` values, inside `embedded` | A record refers to values that the caller may change later, so formatting it on another goroutine is a data race. A program that embeds a node chooses its own handler. |
| A non-blocking descriptor | The flag is shared with every process on that terminal. |

**Cost.** The lines that are still queued when the process crashes are lost.

**Tests.** `TestNodeWorksWithoutAReaderOfItsLog`, `TestBlockedLogKeepsTheFirstLinesAndCountsTheRest`.
