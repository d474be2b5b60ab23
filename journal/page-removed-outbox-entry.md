# Opening the page sent a removed outbox entry again

**Found by** an independent test of the clients. A wrong sheet counted after `ceres outbox --remove`.

**Cause.** To learn why a queued file was in neither the outbox nor the mesh, the page sent it again.

**Fix.** The card shows the outbox's reason, or that the entry was removed. A listing that began before the file was queued proves nothing, and is ignored. A browser that never received the response to queueing still repeats its request.

**Test.** `TestWebPageSendsNoRemovedOutboxEntry`.
