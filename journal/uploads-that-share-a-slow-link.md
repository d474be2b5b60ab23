# Uploads that shared a slow link never finished

**Found by** an independent test of the clients. `ceres submit triage --api NEIGHBOUR` saved none of 8 photos of 7 MB at 2 Mbit/s, and the page none of three at 0.8 Mbit/s. Each upload started again after 3 minutes.

**Cause.** The node's 3 minutes and the command's 4 bounded a whole body. They were sized for one upload, and the clients send several at once. Python's 180 s had the same fault, because `sendall` applies a socket's timeout to the whole call.

**Fix.** The node renews its deadlines after each 64 KiB. The command multiplies its limit by its concurrent transfers to a remote node. Python sends the body in blocks. My first version took its length from `len`, and an independent test showed that this cut an `array.array` to its number of items (`test_sends_every_byte_of_a_buffer`). I rejected a limit on the bytes in flight: a batch of large jobs that all time out would have taken eight times as long to fail.

The next test found the same fault in downloads: `export --api` got none of 16 large outputs at 1 Mbit/s, because the node's 11 minutes bounded each whole response. Every write now renews that deadline (`TestDownloadThatAdvancesOutlastsTheWriteTimeout`).

The Go client's 2 minutes for a program first grew with its size. An independent test of the clients then saw one stalled connection hold a batch for 6 minutes, past its `--timeout`. The 2 minutes now start anew with each read of the request's body (`TestProgramUploadTimesOutOnlyWithoutProgress`).

**Cost.** A client with a token can hold a request for hours at 0.4 KiB/s, if it never stalls for 5 s.

**Tests.** `TestUploadTimesOutOnlyWithoutProgress`, `test_upload_that_advances_outlasts_its_timeout`. `TestRequestTimeoutAllowsForConcurrentUploads` checks the command's limit on a simulated clock.
