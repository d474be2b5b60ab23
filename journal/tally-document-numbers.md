# A repeated `Dispatch ref` added

**Found by** an independent test of the fixes to the built-in programs. One delivery, entered on two dates, counted twice.

**Cause.** "ref" named a document only beside a few other words.

**Fix.** A reference is a waybill unless its title names an item, a site, a person or an agreement such as a purchase order. So is the number of a receipt, dispatch, voucher or the like.

**Test.** `TestAnyDocumentNumberIdentifiesADelivery`, `TestUnrecognizableRowsAreRefused`
