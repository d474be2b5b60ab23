# An open sum stayed "complete" after one slow request

**Found by** an independent test of the web page. After a stall of 6 s, the page showed a corrected total as complete for 84 s.

**Cause.** The pause between sums was 20 times the last duration, and no answer ever expired. A sheet's card likewise kept "Counted" when its reads failed.

**Fix.** `freshness.js` gives each kind of answer a maximum age, which a timer checks apart from any request. The pause follows the shortest of three durations, and is 2 s after an error. A cap on the pause was rejected, because a sum reads every job of the mesh.

**Tests.** `TestWebPageShowsNoStalledSumAsComplete`, `TestWebPageShowsNoUnreadableSheetAsCounted`

**Cost.** A sum that takes over 0.3 s reads "may be out of date" for part of each pause. Opening the tab runs three sums before the first long pause.
