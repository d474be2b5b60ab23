# `ceres revoke` lowered the field size again after `ceres leave`

**Found by** an independent test of departures, on real nodes; 0.2.0 has it too. Two of nine devices were off. Two others ran `ceres leave`, were restarted and were revoked. The field size fell to 5 for seven devices, and three of them committed jobs in a partition.

**Cause.** Only a second departure consulted the view's list of departed devices. A revocation always subtracted one.

**Fix.** A revocation, and the check that it leaves enough members, use `subtractDeparture` too.

**Cost.** If the device had rejoined in place of a lost one, the field size stays one too high for a day, or until `ceres resize`. A leader of 0.2.0 still lowers it twice.

**Test.** `TestRevocationAfterLeaveLowersTheFieldSizeOnce`.
