# Python retried a request whose URL was too long

**Found by** an independent test of the clients, from the code. Arguments beyond the node's header limit made Python retry for 60 s and then report that the node had not answered.

**Cause.** `net/http` sends the 431 itself, as plain text without a length. Python takes such a response for a truncated one.

**Fix.** Python accepts a 431 without a length, and raises `NodeError` at once. The body is still not JSON, because `net/http` calls no handler for it; the manual now says so.

**Test.** `test_does_not_retry_a_431_without_a_length`.
