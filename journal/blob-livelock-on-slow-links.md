# Copying small blobs livelocked at 1 Mbit/s

**Found by** an independent test of the protocol.

**Symptom.** Two devices joined a founder with 100 outputs of 60 KB. After 10 minutes it had sent 73 MB, and each joiner had one output and reported `ready`.

**Cause.** Each small upload began with 32 chunks and a timeout of 200 ms, and learned nothing from the others. After two timeouts it left the device's budget, so more started. Status replies waited in the same queue. Once that exceeded 3 s, every fetch failed, discarded its chunks and began again. The replies alone were also a load: 96 downloads that poll every 100 ms draw 0.9 Mbit/s.

**Fix.**

- Uploads to one receiver share a round-trip estimate, and the small ones a window that follows the delay.
- A receiver measures its source's reply delay with probes, and polls less often as it grows. All its timeouts count polls. A silent source gets only probes.
- A download that times out keeps its chunks for the next attempt, unless it was a short one in the foreground.
- Round trips of up to 2 minutes count as samples. With the limit at 30 s, a queue of 40 s at 128 kbit/s sustained itself.

Sending statuses at control priority was suggested, but a router's queue has no priorities.

**Tests.** `TestConcurrentFetchesUseASlowLink`, from 128 kbit/s to 2 Mbit/s, takes 1.3 to 2.2 times the payload's time on the link. `TestRepeatedFetchResumesAfterAnOutage`.

**Cost.** One probe every 2 s to a source with several downloads, and up to 16 MiB of temporary files. Behind a long queue, a dead source is left up to 30 times later. That also [held receivers at a slow member](slow-member-delays-transfers.md).
