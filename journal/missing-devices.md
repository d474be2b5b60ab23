# A joiner hid a cut-off device from the sum

**Found by** independent tests of the sheets, the clients and the page. One of four devices was cut off and queued a sheet. A fifth joined, and `ceres sum` exited with 0 at 100 of 1,000 kg.

**Cause.** The sum counted unreachable devices as the field size minus the members. The field size is a peak, so each joiner cancelled one absent device. The count also expired after a day, although a camp can be cut off for longer.

**Fix.** Each view derives the IDs of the devices that were removed and have not returned (`placement/missing.go`). A snapshot carries them in an extension of its policy, so joiners, restarts and the export have them, and no format changes.

Options that I rejected without building them:

- The view's absent members alone, as first suggested: a newcomer displaces them.
- The list in the policy of each change: no view under churn would be *small* (B3), and each would carry the whole list.
- A record job for each device: a discovery storm would submit 500 jobs, and a device that is cut off before its record commits is unknown.
- Each process's own list of departures: it is lost once all witnesses have restarted or left.

A change does not say why it removes a member. The field size falls by one for each that leaves for good, so a proposer now puts no other removal into such a change. A mixed change of an earlier release counts all as missing, which only asks once too often.

An independent test of this fix then found four gaps:

- I had dropped a missing device if a member had its key and address, as a directory has after damage. A cloned card that got its sibling's address hid that sibling. The exception is deleted.
- A merge forgot the losing side's members. A fork now marks the list as partial.
- A joiner that had its snapshot from the earlier release had an empty list. Each member now reports its count to the survey, and the highest holds.
- A sender that had run `ceres leave` kept its day incomplete. I listed such devices as having no sheets, and undid that: the next test restarted one out of range, queued a correction, and got a complete sum without it.

**Cost.** Up to about 7 KB in a snapshot. A destroyed device, a damaged store or a fork keeps every later day incomplete until `ceres sites accept` or `resize`; before, the next joiner or the next day ended that. Beyond 256 devices only a flag remains.

**Left.** A device that has never been a member, or has left without sending a sheet that day, can queue a sheet of which no other device can know.

**Tests.** `TestSumIsIncompleteFromTheCutUntilTheReturn`, `TestOutboxSurveyNamesEveryDevice`, `TestMissingDevices`, `TestSurveyCountsDevicesThatOnlyOthersMiss`.
