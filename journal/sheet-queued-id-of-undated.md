# A queued correction lost its undated target

**Found by** an independent test of the clients. A device whose date was in doubt queued a sheet and its correction, and both counted after `assign --prefix`. `withdraw`, `assign` and `correct` refused the printed ID. From reading the page's code: the card of a queued correction whose target was lost read "removed or lost".

**Cause.** Only `Get` led from the queued ID to the undated one. A correction without a target was saved under its own file name, while its queued ID has that of the target.

**Fix.** `findSheet` has the fallback, for every command, and the undated ID derives from the queued ID. If that ID names both a dated sheet and an undated one of the same device, the correction replaces neither, and sums report it.

**Cost.** A queued correction reads up to three more logs.

**Tests.** Four cases of `TestSheetsThatHaveWaited`; `TestWebPageFindsAQueuedCorrectionWhoseTargetIsLost`.
