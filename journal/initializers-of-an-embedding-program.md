# Package initializers of an embedding program stopped all jobs

**Found by** an independent test of the clients. A program that embeds a node ran no job if an `init` function printed a line, and `Start` blocked for 46 s. It ran none either if an `init` exited for lack of an environment variable, or, in one run, built 400 MB of heap.

**Cause.** Executors are the program's own binary, so its initializers run before `RunExecutorIfRequested`. Their text shifted the frames on stdout. Executors get no environment.

**Fix.** An executor writes a marker before its first frame, and the pool discards what precedes it (`TestJobRunsAfterAnInitializerWritesToStdout`). The version of the executor protocol is now 7; it is neither stored nor sent to peers.

**Still open.** An initializer that needs a variable (`TestKnownBugInitializerThatNeedsAVariableStopsJobs`), allocates much, or starts a goroutine that prints later. I considered two changes and tried neither. Passing the environment would put its secrets into the process that runs untrusted modules. Serving requests from an `init` function would precede only some other initializers, and would change the start of every executor. The documentation of `embedded` states the limits.
