# The node reused a connection after a body timeout

**Found by** an independent test of the clients on a very slow link. An upload timed out with a 503, the retry got a plain 400 on the same connection, and Go's `Run` ended. 0.2.0 has this.

**Cause.** `writeError` enables full duplex, so net/http kept the connection and parsed the rest of the body as a request.

**Fix.** The response to a read timeout has `Connection: close`.

**Test.** `TestBodyTimeoutClosesTheConnection`

**Not examined.** A timeout while the node discards the body after another error, whose headers are already sent.
