# A returning device reverted a later decision

Found by an independent test of the fork fixes. A severe step lost `sites expect` and a following `sites close`. The crew expected the site again. An abandoned device then returned with the closure, and the sum was complete without the site. A sheet's assignments had the same fault.

## Cause

The new decision took the first free index. The returning device committed the old one again at the next index, and entries applied by index.

## Fix

Each entry has a generation: one more than the epoch of the last severe step, or the highest generation in its log if that is more. Entries apply by generation, and then by index.

The epoch alone would be wrong. The winner of a fork may never have taken a severe step, and its later decisions would then precede the loser's.

## Cost

About 15 bytes for each entry. Earlier releases ignore the field.

## Left open

An entry of an earlier release has no generation. It may be a restored one, or a new one from a device that is not upgraded yet, and nothing in a site decision tells which. It keeps its position, so a restored one still overrides.

## Tests

`TestRestoredClosureDoesNotOverrideALaterExpectation` and `TestRestoredAssignmentDoesNotOverrideALaterOne` in `internal/crew/sheet`. `TestRestoredClosureOfAnEarlierReleaseDoesNotOverrideALaterExpectation` is an expected failure.
