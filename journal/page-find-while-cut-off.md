# Find said that a counted file "was never saved"

**Found by** an independent test of the web page. It took a cut-off node.

**Cause.** Any error but 404 made the text a job ID.

**Fix.** Other errors, and shards that do not answer, give "cannot search now".

**Test.** `TestWebPageSaysWhatACutOffNodeCannotKnow`.
