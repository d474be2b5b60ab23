# Expired rows counted under `State` or `Storekeeper remarks`

**Found by** an independent test of the built-in programs. 600 kg were reported for 100.

**Cause.** A word for a person, submission or area in a title switched off all checks of the column.

**Fix.** Only a title that can mean nothing but names does, and even its cells are refused if they consist of words such as "in transit". `State` is checked as free text, and listed on stderr.

**Test.** `TestStatusUnderAnyTitleIsRead`
