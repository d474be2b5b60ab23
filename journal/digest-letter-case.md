# A digest in upper case gave a job a second ID

**Found** by an independent test of the clients.

**Cause.** Digests are parsed in either case, but `DeriveJobID` hashed their text.

**Fix.** It hashes the lower-case form, and parameters are compared in that form.

**Test.** `TestLetterCaseOfDigestsIsIgnored`.
