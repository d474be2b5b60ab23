# Five ambiguous cells were guessed

**Found by** an independent test of the built-in programs. Shelves in `Location` became sites, `-do-` an item, and `100,-` negative. One negative cell added up the recounts of other items, and 40 packs of 25 kg were 40 kg.

**Cause.** Each had one reading built in. A ledger was a property of the sheet.

**Fix.** Each is an error that names the edit. A ledger is a property of one site, item and unit. A village tells sites apart, as a district does.

**Test.** `TestAmbiguousCellsAreRefused`

**Cost and wrong guesses.** A ledger with an item that has only receipts needs the title `quantity received`. The earlier sample was one, and [cannot be told from two counts](tally-earlier-sample.md).
