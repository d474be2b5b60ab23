# A sharp progressive photo was scored as blurred

**Found by** an independent test of the clients. The sample at quality 35 scored 0 as a baseline file, and 1 after `jpegtran -progressive`.

**Cause.** The detail of luma was summed without refinement scans. libjpeg's first scans drop two bits, so each coefficient below 4 counted as zero.

**Fix.** A photo whose coefficients are all kept is scored from them after the last scan. A larger one keeps a mask of each luma block's nonzero coefficients, which suffices to decode refinement scans. If the masks do not all fit, as can happen above 48 megapixels, the top rows stand for the rest in those scans.

**Test.** `TestRefinementScansCountAsDetail`. Eleven lossless conversions of 0.2 to 109 megapixels differ from their baseline files by at most 0.04; they differed by up to 1.

**Cost.** A progressive photo of 12 megapixels takes 5.2 MiB instead of 3.7, one of 48 takes 13.1 instead of 7.3, and the largest 13.7. Baseline files need no more.
