# Listings kept a slow device from catching up

**Found by** the audit: devices with 4 Mbit/s lacked shards for minutes.

**Cause.** Replies were bounded for each page, by its requester. Concurrent pages filled the queue that the source's own repair requests share.

**Fix.** While it catches up, a source sends one reply of 4 KiB per 50 ms over all pages, and drops other requests. Probes are exempt. With 60 listings and 2 Mbit/s, a simulated joiner is ready after 2.8 to 3.8 s instead of 18 to 27 s (six seeds).

An independent test of this fix found that a blocked shard, which copies nothing, kept the limit on: a listing took 83 s instead of 0.3. Such a shard no longer counts (`TestBlockedShardLimitsNoReply`).

**Cost.** A listing may time out while most of a group catches up. It reports those shards.

**Test.** `TestSlowMemberCatchesUpBesideManyListings`. Its first limit, 20 s, also passed without the fix in two of those seeds.
