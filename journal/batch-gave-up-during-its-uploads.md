# A batch gave up while its inputs were uploading

**Found by** an independent test of the clients. A paused device with 2 Mbit/s submitted 8 photos of 6 MB. After 34 s the command had saved none, and blamed the queue of idle workers. 0.2.0 has it too.

**Cause.** The first upload outlasted the request's timeout. The node answered `queue_wait` for any job that a worker had accepted, and the batch saw progress only in a job that was saved during an attempt.

**Fix.** The node answers `upload_backlog` while a large input is with its worker and not yet saved. After that reason or `job_in_progress`, a batch retries until it has gone without a saved job for as long as its concurrent inputs take at 1 Mbit/s, counting each as the largest so far. The same run saved all 8 in 245 s; the bytes alone take 192 s.

**Cost.** If the uploads never end, such a batch fails after 7 minutes instead of 34 s. Other refusals, and a single job, keep `--timeout`. A node of 0.2.0 still answers `queue_wait`.

**Tests.** `TestTimeoutOfADispatchedJobNamesItsInputUpload`, `TestBatchRetriesWhileItsInputsMayBeUploading`, `TestSmallInputOfABatchWaitsBehindALargeOne`.
