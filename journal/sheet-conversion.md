# Where a converted sum differs from the old one

## Problem

A day's sum and questions must be the same before and after the [conversion](sheet-events.md#conversion). Its first check found 32 of 3,254 states that differed, and did not say for each who was right.

## Method

The tests of `83571f4` dumped their mesh after each command, and after each step of their random histories: 20,623 states. For each of four days they recorded the sum of a copy of that state. An old sum writes records, so they also recorded the sums after all days had been summed, in both orders.

Two errors of the check came first. Copies that were taken at different moments of a concurrent test gave 147 false differences, and a comparison that left out jobs of other programs gave 6.

## Result

24 states differ, none from a random history. **No total differs** from what the old release gave once it had summed every day.

| States | The old sum | The new sum | Verdict |
| --- | --- | --- | --- |
| 10 | Asked about whichever of two days with one file was summed first, and stored that | Asks about the later day | Undefined until a sum had run. Once one has, the conversion keeps its question. |
| 1 | Was complete without a silent site whose record a recovery had lost, until another day was summed | Reports the site | The old one contradicted itself. |
| 1 | Counted `Riverside` and `Rivrsde`, which was a known bug | Asks | The old one was wrong. |
| 2 | Was complete although a sheet with contradictory assignments had no day. The test then assigns it to that very day. | Asks in every day | The old one was wrong. |
| 7 | Omitted a site, or said that it "has no sheet", beside a question about that site's sheet, whose versions are in two days. In one it also asked about a version that was replaced twice. | Reports the site, and asks about the current versions | The old one contradicted itself. Both are incomplete, and the same assignment settles both. |
| 2 | Called a job the duplicate of a withdrawn sheet that had left the day | Calls it withdrawn | It counts in neither, and neither asks. |
| 1 | Ignored one kind of record while that was saved and not committed | Is pending until it commits | Equal within seconds. |

Reproducing these would need stored events that suppress true questions, so the conversion is unchanged. `TestConversionDiffersOnlyWhereTheEarlierSumWasUndefinedOrWrong` holds the last such state of each old test, with its exact difference.
