# Submit sent the next file with the previous delivery tick

**Found by** an independent test of the web page. While Submit waited for the node's day, a second file was chosen. The stock count was dropped, the waybill counted as one, and the sum was complete.

**Cause.** The form was read partly before the wait and partly after it, and nothing was stored meanwhile.

**Fix.** Submit copies the whole form, stores the files and clears the form at once. The node's response changes only the day and the shared inputs.

**Test.** `TestWebPageStoresTheFormBeforeSubmitWaits`.
