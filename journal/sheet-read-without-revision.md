# A request ignored the revision of a sent sheet

A lead from an independent test of the clients, confirmed on three real nodes.

**Symptom.** After a job `ID/revision-1`, the sheet `ID` still read "counted" and could be withdrawn, and the revision read "undecided". The sum had it the other way round.

**Cause.** The log of a sent sheet does not name its revisions, and a request took the derived entries only of the revision.

**Fix.** A request also reads `ID/revision-1`, and takes the derived entries of both.

**Test.** `TestRequestFindsTheRevisionOfASentSheet`.

**Cost.** One more read for each command. If the revisions skip number 1, a read of the original still misses them.

**Other sheets.** Random commands on three real nodes showed the same for the revision of a sheet's target, or of another sheet of its site. A request now makes that read for each sheet that it loads (`TestRequestReadsTheRevisionsOfOtherSheets`), and the same commands find no difference.
