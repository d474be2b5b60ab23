# Large outputs used up the reserve and exceeded the budget

**Found by** an independent test of storage.

**Symptom.** One batch of jobs with 8 MB outputs left under 1 MiB on disks of 200 and 1,100 MiB, and put 114 MiB into a budget of 64.

**Cause.** A worker stored its output without claiming the space. Claims for downloads were forgotten at the next measurement, a second later, even if nothing had been written yet.

**Fix.** An output is claimed like a download, and discarded if it does not fit in half of the reserve. Claims last until the blob is written. An execution starts only while that half has room for the temporary outputs of those that are running.

**Test.** `TestOutputsStayWithinHalfOfTheReserve`.

**Cost.** A nearly full device runs fewer jobs at once. A saved job whose output fits nowhere runs again later.
