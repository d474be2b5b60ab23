# Python took a truncated response for an empty one

**Found** by an independent test of the clients: `read_shared_file` returned no bytes.

**Cause.** `http.client` ends the headers, and then a body without a length, at the end of the connection.

**Fix.** A response with neither a length nor chunks is a connection error, and is retried.

**Test.** `test_retries_a_response_that_ends_within_its_headers`.
