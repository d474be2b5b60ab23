# ref.func exhausted the executor's memory

An independent test of the sandbox found that ten million `ref.func` instructions committed the limit `memory`.

**Cause.** Compiled code allocates an object for each, and keeps it until the run ends.

**Fix.** Read an added immutable global that the same `ref.func` initializes. [translation.md](translation.md) has the method and its cost.

**Test.** `TestRepeatedFunctionReferenceNeedsNoMemory`.
