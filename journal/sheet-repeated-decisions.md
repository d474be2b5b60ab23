# A repeated `confirm` or `undo` decided twice

Found by an independent test of sheets and sums.

**Symptom.** After a lost response, `confirm` answered a second question, and `undo` cancelled a second decision.

**Cause.** The commands did not name the state to which they applied.

**Fix.** A request names the sheet's `decision_count`, and each decision is written at the index after the entries that were read, so a late or concurrent one fails. A command that is typed again on another device cannot know that count. So a confirmation that names nothing has no effect while an earlier such one is in effect, and `undo` directly after `undo` only completes the first.

**Test.** `TestScenarios`: "a repeated confirmation does not answer the next question"; "a late command overrides no later decision". `TestRepeatedUndoCancelsOneDecision`.

**Cost.** One more read per command. A second question or undo needs the printed command.
