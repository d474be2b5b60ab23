# Remarks that resembled a code or a date counted

**Found by** an independent test of the fixes to the built-in programs. Rows with `WET:20` or `20 decayed` counted in full.

**Cause.** Any word with a digit, and any three capitals before a number, was a code. Any word that started with "dec" was December.

**Fix.** Letters are separated from digits. A known word for goods that are not stock, such as "wet" or "expired", is no code, unless it has a serial number such as 017 and no colon. In a remark, a month must start a month's name.

**Test.** `TestRemarkIsToldFromACode`, `TestUnrecognizableRowsAreRefused`

**Tried and undone.** Refusing every unknown word beside a number refused `PO:4501`, `100tabs` and `IEHK2017` in a second independent test. So `HS:20` and `20mbovu` count: `TestKnownBugUnknownWordJoinedToANumberCounts`.
