# A correction that had waited in the browser restored a withdrawn sheet

**Found by** an independent test of the clients. Opening the page sent a stored correction, whose file had been sent elsewhere and withdrawn. The sum was complete with it.

**Cause.** Only requests from the outbox were treated as possibly older than a decision.

**Fix.** Every attempt of the page after its first has the parameter `delayed`, which the outbox keeps. Such a request follows no decision about its content, so the sum asks.

**Cost.** Restoring an earlier file by a correction needs an answer if the first attempt fails.

**Tests.** `TestWebPageRestoresNoSheetThatWasWithdrawnWhileItsCorrectionWaited`; a case of `TestSheetsThatHaveWaited`.
