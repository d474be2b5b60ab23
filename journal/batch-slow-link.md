# A batch of large files saved none over a slow link

**Found** by an independent test of the API: eight files of 7 MB at 2 Mbit/s.

**Cause.** The concurrent uploads shared the link, and all exceeded the time limit of a request.

**Fix.** After a submission has timed out that slowly, the batch repeats it and sends the rest one at a time. A fixed bound on the bytes in flight would slow every fast link.

**Test.** `TestSlowUploadsAreRepeatedOneAtATime`.

**Cost.** The first attempts are still wasted.
