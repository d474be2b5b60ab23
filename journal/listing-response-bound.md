# A large failed batch broke every listing

**Found** by an independent test of the clients. After 4,200 jobs had failed with 4 KiB of messages each, `list` and `export` failed on every node.

**Cause.** A page was bounded before the messages were added, and the Go client refuses more than 16 MiB. A full outbox could exceed that too.

**Fix.** The node ends a page after 8 MiB of encoded jobs. The client decodes the outbox, which is bounded by its number of entries, as a stream, as it does a sum.

**Test.** `TestMessagesOfFailedJobsFitInPages` and `TestOutboxMayExceedResponseLimit`.

**Cost.** A page is sorted, and each job encoded twice.
