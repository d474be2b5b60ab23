# Each publication of unchanged content ran another copy job

**Found** by an independent test of the fixes: 70 publications of one file on three nodes gave 70 content jobs.

**Cause.** The [check for a cached copy](shared-content-only-in-cache.md) looked for the publisher in `Answer.Holders`, which lists only other devices.

**Fix.** It asks whether the publisher is in the job's group. A publisher outside the groups of all copies still adds one.

**Test.** `TestHolderStoresUnchangedContentOnce`, on a real node.
