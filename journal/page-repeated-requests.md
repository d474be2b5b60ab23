# The page's retries were new requests

**Found by** a developer, comparing the page with the other clients. After a lost response, pressing Publish again replaced a later version, and a job with its own ID became a mismatch once its shared input was republished.

**Cause.** Each press had a new `request_id`, and each attempt resolved the names anew.

**Fix.** The `request_id` changes only with the form, and site decisions have an ID. Jobs name the digests of the listing at Submit. Names remain if that listing fails, and for a route without an ID, which is safer on the latest layers.

**Test.** `TestWebPageRepeatsRequestsWithTheirFirstContent`.
