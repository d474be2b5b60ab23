# An abandoned device's old version replaced a later publication

**Found** by reading the code for shared files after a fork.

**Cause.** A severe step loses versions 2 and 3, the survivors publish another version 2, and a device returns with version 3. Parents were checked only in a mesh with a fork record, and such a return need not leave one.

**Fix.** They are also checked after a severe step.

**Test.** `TestAbandonedVersionsReplaceNoLaterPublication`.

**Cost.** One more read per lookup in such a mesh.
