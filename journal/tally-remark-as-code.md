# Remarks that resembled a code or a date counted

**Found by** an independent test of the fixes to the built-in programs. Rows with `WET:20` or `20 decayed` counted in full.

**Cause.** Any word with a digit, and any three capitals before a number, was a code. Any word that started with "dec" was December.

**Fix.** Letters are separated from digits. An unknown word beside a number is a code only if it has no vowel or two letters at most, or the number is a serial one such as 017, and never before a colon. In a remark, a month must start a month's name.

**Test.** `TestRemarkIsToldFromACode`, `TestUnrecognizableRowsAreRefused`

**Cost.** The remark `ABC-17` needs the title `other` or `Delivery note`.
