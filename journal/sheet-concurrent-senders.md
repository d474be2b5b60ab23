# Two concurrent senders both read "counted"

Found by the project's own review.

**Symptom.** A site's first stock count and first delivery were both reported as counted. Only the sum asked.

**Cause.** Each read the index of the other kind while it wrote its own.

**Fix.** The read follows the write.

**Test.** `TestOneOfTwoConcurrentSendersIsAsked`.

**Cost.** One more sequential read per sheet.
