# Go's `Run` waited for a job whose payload was lost

**Found** by an independent test of the API.

**Cause.** Once the job was saved, `Run` only read it, although `payload_lost` asks for a resubmission.

**Fix.** It submits the job again.

**Test.** `TestRunResubmitsLostPayload`.
