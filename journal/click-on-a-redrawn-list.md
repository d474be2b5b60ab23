# A page test clicked a button that a poll had replaced

**Found by** repeating the end-to-end tests on a busy machine: `TestWebPageCountsEachSheetOnce` failed once with "Could not find node with given id".

**Cause.** The test's. `chromedp.Click` finds an element and clicks it in separate requests. Two uploads had just been sent, so the list of recent jobs was redrawn between those.

**Fix.** That step finds and clicks the visible button in one task of the page. Its checks are unchanged.
