# A retried publication replaced a newer one

**Found** by an independent test of the clients. The response to `publish` was lost, another device published a newer file, and the retry put the older one back.

**Cause.** A repetition was recognized only while its content was the latest version.

**Fix.** Clients send a `request_id`. The first attempt stores the version that it saw in a job, which is written once. Any attempt succeeds without a write if that version or a later one has its content. A version read by the client would have saved that job, but the API gives none for an unpublished name.

**Test.** `TestRepeatedRequestTakesEffectOnce` interrupts a publication, an unchanged one and a removal at each request.

**Cost.** One small job for each publication or removal, even if it changes nothing.
