# A warning under `user_comment` or in an array was ignored

**Found by** an independent test of the clients. "Bridge washed out" on a road had no effect under `user_comment`, `BridgeState` or `risk`, nor had `"reports": [{"flooded": true}]`. 0.2.0 has this.

**Cause.** A key that contained `user`, `state`, `risk` or the like was harmless whatever its value. Objects in arrays were skipped.

**Fix.** Such a property is unknown if its key is one for notes, if its value names damage or a flood, or if a risk other than flooding has several words. An array of objects is an unknown property, and keeps the first member that may close a road. Whole-word matching was not used, because it would refuse `username` and `admin1Name`.

**Test.** `TestWarningUnderAReferenceKeyIsRefused`

**Limit.** Words outside the lists still pass under a key that names a reference, such as `user_text`.
