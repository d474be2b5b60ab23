# An acceptance hid a refused fork from the sum

Found by an independent test of the fork fixes. After the severe step the operator runs `ceres sites accept`. When the abandoned devices came back in range and were refused, the sum stayed complete without their sheets.

## Cause

A [refused fork](refused-forks.md) counted as one more device that had sent nothing, and every acceptance covers those.

## Fix

The survey reports the fork by itself, and the sum names it. Only an acceptance that was made during such a report covers it. Without that exception, one stolen device in range would keep every sum incomplete.

## Test

`TestForkBehindAReplacedInviteIsReportedAndMergesWithTheInvite` in `test/`.
