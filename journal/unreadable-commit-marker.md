# A bad sector in the commit marker stopped the node

**Found by** an independent test of the [commit marker](restore-in-place-after-a-crash.md), with a file that returns EIO. The node exited at each start, although its store was intact.

**Cause.** A missing or garbled marker was tolerated, but a read error was returned.

**Fix.** An unreadable marker gives no evidence, like a garbled one. The next stamp has a new file.

**Test.** `TestUnreadableCommitMarkerIsNoRestore`.
