# A guest's input replaced a program

**Found** by an independent test of the API: the owner published a program while the guest's file was being stored.

**Cause.** The kind was compared only with the version that was read before the upload.

**Fix.** It is compared with the version that the new one replaces.

**Test.** `TestInputReplacesNoConcurrentProgram`.
