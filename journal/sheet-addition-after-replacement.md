# `confirm ID OTHER` succeeded although OTHER stayed replaced

Found by an independent test of the clients.

**Symptom.** After `replace`, the other printed command exited with 0, and the sum lacked 500 kg.

**Cause.** The check of the effect covered only the confirmed sheet.

**Fix.** It also requires that the sheet has replaced none of the named ones. Such a confirmation is not stored, so the `undo` that the refusal names cancels the replacement.

**Test.** `TestSheetCannotAddToOneThatItHasReplaced`, and the random `TestStaleCommandsChangeNoSum`.
