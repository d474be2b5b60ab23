# Small false statements of the page

**Found by** an independent test of the web page.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| "Recent jobs" said "not counted" about a counted sheet. | The node records only its response. | The row says that this is what the sender was told. | `TestWebPageDescribesTheVersionsOfASheet` |
| "zzz.csv was replaced by zzz.csv" | A correction's ID has the name of its target. | The page reads the other sheet's name. | The same |
| A withdrawal did not name the totals that return. | The API did not tell which sheets do. | `replaced_ids` | The same |
| "It adds" after another phone's "It replaces" had no effect. | The request named no state. | `decision_count` refuses it. | `TestWebPageRefusesALateAnswer` |
| "Hide" removed a photo from the ranking. | Both show one list. | The button says so. | `TestWebPageRanksPhotosAfterANodeRestart` |
| Mesh kept "3 of 3" with its node dead. | A failed refresh changed no figure. | They read "unknown". | `TestWebPageClearsTheFiguresOfAStoppedNode` |
| A node without a majority listed itself as lost, and a stopped one as present. | It shows its last view. That exact state was not reproduced. | Without a current view, the page lists no devices. | `TestWebPageSaysWhatACutOffNodeCannotKnow` |
| A route on a cut-off node got "Choose a file." | An unreadable list of maps looked empty. | The form names the cause. | The same |
