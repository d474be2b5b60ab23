# A sum that overlapped a correction counted both versions

Found by an independent test of sheets and sums.

**Symptom.** With slow links, a complete sum had 5,000 kg too much.

**Cause.** A listing is no snapshot. It had the job of the correction and not its log, so the job passed for an independent one.

**Fix.** The sum reads a log again if a job lacks its first entry, if it has a gap, or if two logs disagree about a replacement. A missed last entry cannot be noticed, and one of those raised the question about another day. That fact is now in the first entry.

**Test.** `TestSumThatOverlapsARequest` hides every subset of the jobs of four requests.

**Cost.** A sheet writes its content index before its log, and no longer at the same time.
