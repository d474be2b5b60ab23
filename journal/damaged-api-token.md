# A damaged API token stopped the node

Found by an independent test of the operator's tools. With an empty or truncated `api-token` the node exited at each start. With a file of NUL bytes it ran, and no client could send its token.

**Cause.** The node generated a token only if the file was missing.

**Fix.** It also replaces one of under 16 characters or with a control character, and logs a warning. A second independent test found that this kept a token of 0xFF bytes, as erased flash reads, and still exited on a bad sector. Both are replaced too.

**Test.** `TestUnreadableTokenIsReplaced`, and `TestDamagedTokenIsReplaced`, which replaces a check that an empty file is an error.

**Cost.** Guest links and copies of the former token stop working, as after deleting the file.
