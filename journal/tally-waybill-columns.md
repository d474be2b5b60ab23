# Waybills were missed, and item codes taken for them

**Found by** an independent test of the fixes to the built-in programs. A waybill row counted twice if one copy lacked its supplier or had its columns in another order. Daily deliveries with one `Item ref` were refused, and so was `DN 17` under `Delivery note`.

**Cause.** Any title with "ref" was a waybill, and "Delivery note" a remark. The hash covered every lot column and its index.

**Fix.** A title must name a delivery document, or be a bare "Ref". Rows of one waybill, item and quantity differ only if they fill the same lot columns with other values. Hashes use titles instead of indexes.

**Test.** `TestWaybillIsRecognizedInAnyLayout`

**Cost and wrong guesses.** Waybill rows with a lot column count towards the limit of 50,000 batches. Hashing the waybill alone would refuse two equal batches in one delivery.
