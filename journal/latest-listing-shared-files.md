# `list --latest` omitted the jobs of shared files

**Found** by an independent test of the API.

**Cause.** The command drops jobs that have no state as a sheet, and these never get one.

**Fix.** They are listed without one.

**Test.** `TestLatestListingHasSharedFiles`.
