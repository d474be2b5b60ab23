# One answer closed two questions

Found by an independent test of the web page.

**Symptom.** A count of 150 was asked about a count of 100 and a delivery of 50. After it replaced the count, the sum was complete at 200.

**Cause.** A sheet inherited the answers, and the position at its site, of every sheet that it replaced.

**Fix.** The resolver passes both only along corrections (`origins`). A sheet that was sent as a new one answers for itself.

**Test.** `TestWebPageKeepsUnansweredQuestions`; `TestScenarios`: "answering one of two questions leaves the other".

**Cost.** One more question when a recount replaces one of several sheets. A stored day may ask it too.
