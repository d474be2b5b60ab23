# Accents and leading zeros counted a site twice

Found by an independent test of sheets and sums.

**Symptom.** One waybill under `São José` and `Sao Jose`, or `Camp 7` and `Camp 07` in one sheet, gave a complete sum with both.

**Cause.** The check of names saw one site, and the comparison of totals saw two.

**Fix.** Deliveries are compared under the key of the site. A sum reports each spelling of a site that has separate totals, with or without a list, until `sites confirm` names it.

**Test.** `TestScenarios`: "one waybill with two spellings of its site"; "two spellings of a site in one sheet".
