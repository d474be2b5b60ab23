# A recount read "Counted" after a crash

Found by an independent test of the web page.

**Symptom.** A node was killed between saving a sheet and its outcome. The next sheet of the site read "Counted" until somebody ran a sum.

**Cause.** Only a goroutine of the killed node would have entered the sheet in the site index.

**Fix.** Every request that opens a sheet indexes it if the index lacks it, and the page and the commands read a pending sheet until it has an outcome. If nobody reads it, only the sum asks. A log of pending sheets was rejected on paper: each sender of a batch would read all others. Checkpoints in that log would bound the reads, but every sheet of a day would compete for its end. `TestSenderIsAskedAboutAnUnindexedSheet` shows what remains.

**Test.** `TestReadingASheetIndexesIt`.

**Failed attempt.** Each sender also listed its day, and read the sheets of its sites. That test passed, but the cost is quadratic: on three real nodes, three batches of 400 sheets took 20, 40 and 57 s instead of about 4 s each (one run, on a shared machine). A listing also reads every job of the mesh, which `TestSendersNeedNoListing` forbids.

**Second failed attempt.** Each sender entered its sheet in a log of the day before saving the job, and indexed the entries that its node had not read yet. A recount through another node was then asked about, but every node reads every sheet. For 400 sheets in the in-memory mesh, the requests per sheet rose from 18 to 245 with 20 sending nodes, and to 1,013 with 100.

**Rejected on paper.** Indexing before the job is saved needs the sheet's sites, which only `tally` knows. An index by file name misses a recount under another name.
