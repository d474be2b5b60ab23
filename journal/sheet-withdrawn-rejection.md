# A withdrawn rejection blocked its repair

Found by an independent test of the fixes to sheets.

**Symptom.** A file was rejected for an empty line, withdrawn, repaired and sent again. The command exited with 0, and the sheet did not count.

**Cause.** The repair has the same fingerprint, and ran again only as a correction of a sheet that was not withdrawn.

**Fix.** Other bytes for a rejected sheet always run. After a withdrawal they form a new sheet, which replaces nothing.

**Test.** `TestScenarios`: "a repair counts after its rejected file was withdrawn".

**Cost.** A rejected file that is sent again with other line endings is a second rejected sheet.
