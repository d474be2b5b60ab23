# Opening the page sent a removed outbox entry again

**Found by** an independent test of the clients. A wrong sheet counted after `ceres outbox --remove`.

**Cause.** To learn why a queued file was in neither the outbox nor the mesh, the page sent it again.

**Fix.** The card shows the outbox's reason, or that the entry was removed. A listing that began before the file was queued proves nothing, and is ignored.

A browser that had lost the response to queueing still repeated its request. It now stores that it is about to queue a file, and then repeats only that request, with `delayed`. The outbox refuses it if the ID was removed, which an empty file records for at least 30 days.

**Tests.** `TestWebPageSendsNoRemovedOutboxEntry`, `TestWebPageRepeatsNoRemovedEntryAfterALostResponse`, `TestDelayedRequestQueuesNoRemovedJob`.
