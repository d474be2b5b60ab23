# A sheet that waited in the browser counted for the next day

**Found by** an independent test of the web page. A file that was submitted while the node was off became the stock of whichever day the page next reached it.

**Cause.** The browser stored no day.

**Fix.** It stores the day shown at Submit, and sends it as `submitted_on`. That alone would give yesterday's date to a sheet from a page that has been offline since yesterday, so `/v1/today` also tells when the day ends. After that, with a doubt, or for a file stored by an earlier release, the card asks.

**Test.** `TestWebPageKeepsTheDayOfSubmit`.
