# Long round trips shrank the upload window

**Found by** an independent test of the admission of medium outputs. Seven devices with a round trip of 600 ms refused 40 of 75 jobs with outputs of 40 KB, which needed 8% of one link.

**Cause.** An upload was late after 0.5 s and four round trips, but a blob's chain of six receivers took 7 to 13. Every upload shrank the window. The minimum round trip also read 400 ms, because the estimator limits its first sample.

**Fix.** The target time and the timeout allow two idle round trips per receiver, and the estimated wait omits that latency. Three runs refused 0, 1 and 0 of 75, and one at 100 ms with 10% loss none.

**Wrong guess.** One minimum round trip per receiver still refused 20.

**Cost.** The target time on field links grows from 0.7 to about 0.9 s, and links with a long round trip start with a larger window.

**Test.** `TestChainLatencyDoesNotCountAsSaturation`.

**Left.** Latency still counts toward the backlog that limits saving, so a job that outlasts its request gets a 429 instead of a 202. That is the likely cause of the one refusal, which was not traced. `TestChainLatencyDoesNotPreventSaving` is expected to fail. The simulator refuses nothing under this load.
