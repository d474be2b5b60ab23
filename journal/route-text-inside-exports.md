# A crew's text inside an export did not stop a route

**Found by** a review of the recorded limits. A Point named in Swahili, and `fixme=water over the deck`, were passed with exit code 0.

**Cause.** Every feature in osmium's form, and every `fixme`, was taken for a part of the map.

**Fix.** A feature with only a label is always a marker. A `fixme` is harmless only if all its words are mapping terms.

**Test.** `TestLabelInTheFormOfAnExportIsAMarker`, `TestQualifiedTagsOfARoadApply`

**Cost and wrong guesses.** Of 173 routes on exports without IDs, 10 are now refused, with the advice to export IDs. Taking every labelled feature of unknown kind for a marker refused 39 or more, so a marker that also has another key needed [a narrower rule](route-marker-with-other-keys.md).
