# The page discarded the only intact copy of a queued sheet

**Found by** an independent test of the web page. After its outbox file was damaged, a sheet never counted.

**Cause.** The page took every rejected or absent entry for a final refusal, and deleted its copy.

**Fix.** It queues the file again if the entry is corrupt, which repairs it. After any other refusal of a queued file it keeps the copy, and offers "Send it again".

**Test.** `TestWebPageRepairsDamagedOutboxEntries`.
