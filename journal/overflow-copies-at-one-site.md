# All overflow copies of an output were at one site

**Found by** an independent test of [overflow copies](outputs-on-former-holders.md).

**Symptom.** Beside small disks at three sites, `ceres leave` succeeded, and the loss of one site then destroyed 28 of 300 outputs.

**Cause.** Audits counted copies without regard to their sites.

**Fix.** A site's copies count only up to the number of members that the group may have there, both for C9 and for a departure. A further copy at that site is still added while there are too few in all, because no other site may have space.

**Tests.** `TestDepartureLeavesOverflowCopiesAtSeveralSites`. `TestFailedCopiesAreReplacedIfMembersCannotStoreThem` and the other overflow tests now count copies within the site limit, and the former also runs at three sites. On twelve real nodes no output is lost.

**Cost.** Some outputs get more copies than a majority. `leave` refuses if too few sites have space.
