# Damaged overflow copies counted as copies

**Found by** an independent test of [overflow copies](outputs-on-former-holders.md).

**Symptom.** A device restarted with damaged output files, and repaired only those with a record. The next failure lost 29 to 33 of 60 outputs.

**Cause.** The check after a start visited only the blobs of records. A holder that did notice a lost file never fetched it again itself.

**Fix.** The check also reads the overflow copies, one at a time. A missing file starts an audit, after which its holder fetches it again if it has space.

**Test.** `TestDamagedOverflowCopiesAreReplacedAfterAStart`. On nine real nodes no output is lost.
