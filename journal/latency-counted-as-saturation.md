# Long round trips shrank the upload window

**Found by** an independent test of the admission of medium outputs. Seven devices with a round trip of 600 ms refused 40 of 75 jobs with outputs of 40 KB, which needed 8% of one link.

**Cause.** An upload was late after 0.5 s and four round trips, but a blob's chain of six receivers took 7 to 13. Every upload shrank the window. The minimum round trip also read 400 ms, because the estimator limits its first sample.

**Fix.** The target time and the timeout allow two idle round trips per receiver, and the estimated wait omits that latency. Three runs refused 0, 1 and 0 of 75, and one at 100 ms with 10% loss none.

**Wrong guess.** One minimum round trip per receiver still refused 20.

**Cost.** The target time on field links grows from 0.7 to about 0.9 s, and links with a long round trip start with a larger window.

**Test.** `TestChainLatencyDoesNotCountAsSaturation`.

**Second fix.** The backlog that limits saving still multiplied the latency by the number of workers, so a job that outlasted its request got a 429 instead of a 202. While no upload is late or waiting, the chain's latency now counts once. Of 200 such jobs on real nodes, 154 were saved instead of 6, and the median answer took 1.3 s instead of 5.5 s. Neither run refused one. `TestChainLatencyDoesNotPreventSaving` and `TestChainLatencyDoesNotLiftTheLimitOfASaturatedUplink` show both sides.
