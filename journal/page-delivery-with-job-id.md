# The form dropped the delivery tick beside a job ID

**Found by** an independent test of the clients. Once assigned, a waybill stood in for the site's stock count in a complete sum.

**Cause.** A file with its own ID is sent as a plain job, which has no kind and no day.

**Fix.** The form refuses an ID together with the tick or a day.

**Test.** `TestWebPageRefusesADeliveryOrDayWithAJobID`.
