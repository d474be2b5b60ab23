# A sum counted a sheet whose replacement it had not listed

Found by an independent test of the clients.

**Symptom.** A sum by prefix, or of a day after an undone assignment, counted a replaced 48,000 kg and exited with 0. 0.2.0 asked.

**Cause.** The rereading of logs fetched the log of the replacement without its job. That looked like an unfinished upload, which was outside the sum and so left it complete.

**Fix.** A day's sum reads the jobs of such replacements. Otherwise a sheet is undecided if any later version is neither read nor a pending sheet of the same sum.

**Test.** `TestSumAsksAboutAnUnlistedReplacement`.

**Wrong guess.** Asking about every replacement without a job. An unfinished upload in the same sum already keeps that incomplete, and has a better remedy.
