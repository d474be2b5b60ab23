# The date of a title was not compared with an expiry

**Found by** an independent test of the third set of fixes to the built-in programs. Expired stock counts below `Count date: 2027-01-09`.

**Cause.** Title rows were not searched for a date.

**Tried and undone.** Reading a title's last date refused valid stock below `1 January 2027 to 31 December 2027`. Reading its first date, unless a label named another event, refused it below `Stock count Jan 9-10 2027`, `01/01 - 31/12/2027` and `Project ends on 31 December 2027`. Independent tests found both.

**Fix.** A title dates the count only if it is one whole date after known words, such as `Stock count` or `Date:`. A range, another label, or a year of the Nepali or Thai calendar does not. It refuses only a row that has expired in each possible order of day and month.

**Test.** `TestExpiredRowWithOtherDatesIsRefused`, `TestOtherDatesDoNotExpireARow`

**Regression, undone.** An independent test saw a correct delivery log refused below `Report date`, if its dates were under `Delivery date`, empty or ditto marks. A title no longer dates deliveries, nor a ledger's row that inherits a date: `TestTitleDateDoesNotExpireALog`. So an [expired delivery](tally-expired-delivery.md) that only a title dates counts again.
