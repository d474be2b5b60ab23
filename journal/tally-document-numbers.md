# A repeated `Dispatch ref` added

**Found by** an independent test of the fixes to the built-in programs. One delivery, entered on two dates, counted twice.

**Cause.** "ref" named a document only beside a few other words.

**Fix.** A title is a waybill if a word such as "no" or "ref" stands directly beside that of a document, such as a receipt, dispatch or voucher, and it names no item, site, person or agreement.

**Regression.** The first fix took every unlisted reference for a waybill. A second independent test saw two deliveries with one `Funding ref` refused, and a repeated `Goods receipt no` added.

**Test.** `TestAnyDocumentNumberIdentifiesADelivery`, `TestUnrecognizableRowsAreRefused`
