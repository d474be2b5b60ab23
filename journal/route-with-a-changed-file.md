# The page retried a route without end after one of its files had changed

**Found by** an independent test of the clients. After the second of a route's files was saved again, Submit gave "the node does not answer; trying again" without end.

**Cause.** A route's form keeps its files, and Chromium refuses to read one that has changed. `sendBlob` reads one byte to tell that from a lost connection, which checks only the first of the joined files.

**Fix.** Submit reads one byte of each file of a route, and names the one that fails. Afterwards the page sends the browser's stored copy. If the browser cannot store one, a file can still change later. So after a request without a response, `sendBlob` reads all of a joined blob, and the upload is refused with the browser's error if that fails.

**Cost.** Each such failed request copies the route's files once.

**Tests.** `TestWebPageNamesAChangedFileOfARoute` and `TestWebPageRefusesAnUnstoredRouteWhoseFileChanges`.
