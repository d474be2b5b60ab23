# An unread date disabled the expiry check

**Found by** an independent test of the fixes to the built-in programs. Expired rows dated `09Jan2027`, or with the expiry `31122026`, counted. `28-Jan` was January 2028.

**Cause.** A date that did not parse was treated as absent, and any number beside a month as a year.

**Fix.** An unread date is an error, unless the row's year precedes the expiry's. A leading number up to 31 is a day. The row's date is its first readable one, so `Week` no longer hides `Date`.

**Test.** `TestUnreadDateDoesNotHideAnExpiry`

**Cost and wrong guesses.** A row whose date has no year cannot be compared, like one without a date.
