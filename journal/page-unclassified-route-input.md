# A waiting route took a price list for a map

**Found by** an independent test of the web page. A route that was submitted while the node was off failed on a published CSV file.

**Cause.** An input whose content was unreadable counted as a map, and that guess was stored for all attempts.

**Fix.** The upload stores which inputs were guesses, and waits in the browser until it has read them. Inputs that the user has ticked or unticked need no check.

**Test.** `TestWebPageClassifiesTheInputsOfAWaitingRoute`.
