# An interrupted upload had no Withdraw button

**Found by** an independent test of the clients. Its card said to withdraw it, and kept the sum incomplete.

**Cause.** No pending sheet had the button.

**Fix.** A sheet whose upload has not finished has it.

**Test.** `TestWebPageWithdrawsAnInterruptedUpload`.
