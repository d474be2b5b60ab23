# A job's argument `--json` changed its output

**Found** by an independent test of the clients: an error object followed the output of a failed job.

**Cause.** The whole command line was searched for the word.

**Fix.** The search ends at `--`, and understands `--json=true`.

**Test.** `TestOnlyFlagsSelectJSONErrors`.
