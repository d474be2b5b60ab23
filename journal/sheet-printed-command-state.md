# A printed `confirm` answered the next question

Found by an independent test of the clients.

**Symptom.** The crew answered the question about another day with `--again`. The coordinator then ran the command printed for that question, and two stock counts were summed.

**Cause.** The command named neither the question nor a `decision_count` of 0. The guard against repetitions knew only earlier plain confirmations.

**Fix.** Each printed `confirm`, `replace` and `withdraw` names the count, and a `confirm` without other sheets also names the question, which can change without a decision. A plain `confirm ID` answers nothing while any confirmation of an undecided sheet is in effect.

**Test.** `TestPrintedCommandAnswersOnlyItsQuestion`, `TestConfirmationAfterAnotherAnswerLeavesTheNextQuestion`.

**Cost.** A command that was printed before an answer and its `undo` is refused. `undo` prints the current ones, which `TestSheets` now uses.

**Two remainders**, found by an independent test of this fix. The printed `assign` lacked the count (`TestPrintedAssignmentsNameTheDecisionCount`). And the answer that `--again` sends with a file blocked the first `confirm ID`; an entry of the sheet's first request now does not (`TestFirstConfirmationFollowsAnAnswerInAdvance`).
