# A repeat group ignored its submission's waybill, district and unit

**Found by** an independent test of the built-in programs. 5 tonnes and 70 kg gave 75.

**Cause.** Submissions had their own, shorter check, and passed on only the site.

**Fix.** They go through the checks of a counted row, and pass on their unit, pack size, lot and date. Their unused columns are listed.

**Test.** `TestSubmissionQualifiesItsRepeatGroup`
