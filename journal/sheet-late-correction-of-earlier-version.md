# A late copy restored a withdrawn correction

Found by an independent test of the clients.

**Symptom.** A mistyped correction was withdrawn. A queued copy named an earlier version than the first sending had, and the complete sum had 48,000 kg again.

**Cause.** A repetition was recognized only by its direct target. The new intent cancelled the withdrawal, and the earlier replacement applied again.

**Fix.** A correction of a replaced or withdrawn version is a repetition if its file was meant to replace any later version.

**Test.** `TestCopyOfAWithdrawnCorrectionNamesAnEarlierVersion`, and the random `TestStaleCommandsChangeNoSum`.

**Wrong guess.** Applying that to the current version too. It refused the ordinary return to an earlier file in `TestCrewReturnsToEarlierFiles`. Across a withdrawn version, that case is asked about.
