# The date of a title was missed or misread

**Found by** an independent test of the third set of fixes to the built-in programs. Expired stock counted below `Count date: 2027-01-09` or a date cell. Valid stock was refused below `1 January 2027 to 31 December 2027`, or with the expiry `JUN 28`.

**Cause.** The text before a colon was taken to end in a time of day, stored numbers were skipped, and the search began at the end.

**Fix.** The first date is read, also from a date cell. A labelled date, a month or a year of two digits counts only if its label names the count. An unread expiry is refused only if it may have a year up to the title's.

**Test.** `TestDateOfATitleIsRead`
