# Publishing lost content again did nothing on a device that had cached it

**Found** by reading the code.

**Cause.** The check that the content is readable was answered from the publisher's cache, which no other device asks.

**Fix.** Known content counts only if it is inline, or if the publisher is a holder of that copy and can read it. Otherwise the publication stores another copy.

**Test.** `TestPublishingAgainRestoresContentThatOnlyPublisherHasCached`.

**Cost.** In a mesh larger than a group, publishing an unchanged file usually transfers and stores as much as a new one.
