# Resending turned a stock count into a delivery

Found by an independent test of the web page.

**Symptom.** A counted stock count was sent again together with a waybill, both as deliveries. The sum added them without a question.

**Cause.** `--add` changed the kind of content that the day already had, although a batch has one flag for all files.

**Fix.** Only a correction, which names its sheet, changes the kind. The response to a plain repetition says so.

**Test.** `TestWebPageKeepsUnansweredQuestions`; `TestScenarios`: "a stock count that is sent again in a batch of deliveries stays one".

**Cost.** A forgotten `--add` needs `ceres correct --add`.
