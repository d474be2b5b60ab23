# Expired rows counted unless their dates were ISO

**Found by** a tester who read the source. A row of 09/01/2027 with the expiry 31/12/2026 counted.

**Cause.** Other formats were not compared.

**Fix.** Numeric dates, month names and serial numbers are read. A row is refused if it has expired in any order of day and month that the file allows.

**Test.** `TestExpiryDatesInAnyFormatAreCompared`
