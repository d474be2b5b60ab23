# An assigned delivery counted again on another day

**Found by** an independent test of the web page. A queued delivery was saved without a day, assigned, and sent again on the next day. Both sums were complete with it.

**Cause.** Only a sheet that was sent with a day entered the content index.

**Fix.** A sheet without a day records its fingerprint. An assignment indexes it first, and raises `other_day` if another sheet has the content. Jobs with their own IDs and sheets of earlier releases have no recorded fingerprint, and stay outside the index.

**Test.** Two cases of `TestScenarios`, one for each order.

**Wrong guess.** Indexing the sheet when it is saved. Sending the file again, which is one way to settle it, then raised a question.
