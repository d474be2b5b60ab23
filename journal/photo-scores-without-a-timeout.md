# The page read a photo's scores without a timeout

**Found by** an independent test of the clients, from the code. A stalled read of the scores kept the photo without a result, and held one of the page's slots for uploads or reads.

**Cause and fix.** `readPhoto` was the one request of an upload without a timeout. It now has the 2 minutes of the others, and is retried like them.

**Test.** `TestWebPageRetriesAStalledReadOfPhotoScores`.
