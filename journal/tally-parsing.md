# The right total or an error

## Problem

`tally` 0.1.0 knew 14 titles and ignored every other cell. With exit code 0 it gave 52 for 2 tonnes and 50 kg under the title `Units`, summed a price under `Amount` in place of `Qty received`, counted `Total,Rice,150` as a site, and lost the row after an unclosed quote. It refused HXL, KoboToolbox and xlsx. Running 76 respellings of the sample had found none of this: respellings change a file's form, and these faults are in its meaning.

A refusal costs a crew one edit, and a wrong total sends a truck. So each doubt below is an error that names the edit.

## Columns

| Option | Result |
| --- | --- |
| More exact titles, in order of preference | The next unknown title is ignored again, and the order is itself the guess |
| Refuse any unknown column | Refuses every KoboToolbox export and nearly every real sheet |
| Classify the words of a title, refuse two candidates, and search the other cells for units (chosen) | `qty_unit`, `QtyReceived`, `stock/quantity` and `#item+unit` need no entry of their own, and a unit column in an unknown language is still noticed by its `kg` |

HXL defines `#value` as money. WFP's price files on HDX have `#loc`, `#item+name`, `#item+unit` and `#value`, so taking it as the quantity would sum prices. It counts only if no other column is money or a competing number. `Amount` has the same rule.

The word lists are model-written, and no speaker has checked those that are not English.

## Total rows

| Option | Fails on |
| --- | --- |
| Skip any row with the word "total" | The fuel company, and a surveyor's "Total station" |
| Skip any row that equals the sum above it | Three camps with 10, 10 and 20 |
| Require both, and refuse a row with only the label (chosen) | A total row with no known label and no formula, such as `Wilaya,Rice,150`, which would be counted as a site |

For that last case, a site is refused if each of its quantities equals a sum of other sites, or several and most of them do. One match among several items is taken for chance. Three camps with 10, 10 and 20 of their only item get a question, unless their names are a series such as `Camp 1` to `Camp 3`. The last site is also refused if all its quantities are near such sums: within 1%, or within 10% for enough parts and items. Of 2,500 random sheets of 3 to 8 sites with no total, that raised the refusals from 28 to 36, all in sheets of one item. A total that is further off, or has an item of its own, is still counted.

Wrong guesses:

- I added the Swahili *jumla*, the Portuguese *soma* and the French *somme* as labels. They are also a district of Nepal, a town and a département. They now matter only if the row equals a sum, and then give an error.
- "General" and "grand" as labels by themselves caught "General supplies" and "Grand Camp".
- The sum of all rows first sufficed to skip a row, which would drop `Total,diesel,20` below `A,rice,20`.

## What is stock

The second version knew which column held a quantity, but not of what. It summed `Quantity needed`, expired rows and the balances of two dates. Only four stage words and "cancelled" were doubted.

| Where the meaning is | A list of bad words | Accepting only what is understood | Chosen |
| --- | --- | --- | --- |
| Quantity title | Misses the next synonym | Few titles mean stock or received | The second |
| `Status`, `Condition`, or any column with `OK` or `In stock` | Passed `Wet` and Swahili | Asks about `Used` and `N/A` | The second |
| A heading between rows | Misses `ON THE TRUCK` | Asks about an unusual category | The second |
| Numbers under an unknown title | Passed `Recount` and `8 Jan` | One retitled column | The second |
| Remarks and titles | Misses unknown wording | Would refuse nearly every remark, and teach crews to retitle the column unread | The second for remarks beside a plain `Quantity`, where nothing says that the rows are stock. Otherwise the first, and a note quotes the unknown remarks. |

Two rows of one site and item are where a recount hides. They add only if every column in which they differ is understood, so a date column in an unknown language gives a question too. Adjacent rows with no other column still add, because that is what the program is documented to do. A row that returns to an earlier item may be a second count, and is a question. Two or three equal rows are a question; more are taken for a packing list.

Wrong guesses:

- Any negative quantity first made the sheet a ledger. One stray -1 then switched off the check of dates. It must now offset another row of its item.
- `Balance` beside `Ordered` and `Received` is what is still owed, and `Stock` left of `Issued` may be the opening stock. Both stay questions.
- A formula that sums its column marked a total, which dropped one groundsheet per tent, `=C2+C3`.
- The word search first refused "running out", "used clothing" and "two-way radio".

What is left out goes to stderr. Extra rows or columns on stdout would break every program that reads the four documented columns, and the outcomes of earlier releases already have their notes on stderr.

## What a workbook displays

Rendering each number format would settle nothing, because nobody knows whether 2,500 displayed as 2.5 means the one or the other. So the parser accepts one run of digit placeholders with a known unit, checks that it does not round this value, and refuses the rest. Conditional formats are not evaluated: a rule that can strike out or hide a counted cell is refused whether or not it applies. A quantity's formula is recomputed if it is arithmetic on its own row, as on a stock card. Any other stale result in a workbook that claims to be calculated is not noticed.

181 format codes (built in, from 89 public workbooks of readxl, tidyxl and libhxl, and model-written) with 7 values each, against what LibreOffice displays:

| Version | Equal | Refused | Different, with exit code 0 |
| --- | --- | --- | --- |
| Refusing known bad formats | 548 | 364 | 348 |
| Accepting understood formats | 465 | 795 | 0 |

## The time of one small sheet

Medians of 1,500 interleaved runs of the sample on a loaded machine, where the version without these checks takes 3.2 to 3.5 ms. Alternating whole benchmarks varied by 50%, and showed nothing.

| Change | Against that version |
| --- | --- |
| The checks above, and twice the words in a table of strings | +6 to +9% |
| No 64 KiB buffer for the preamble | +2 to +5% |
| And a table of 4-byte entries, built without comparisons | -2 to +2% |
| Not setting the collector's limits, or not yielding to it | No gain |

Starting Go takes 2.0 ms of that. A large sheet with remarks and districts was 40% slower until repeated cells were examined once.

## xlsx

Times are CPU time in the sandbox, on a shared 32-core AMD EPYC with a load average of 15 to 45.

| XML parser | 30,000 rows, shared strings (5.8 MB of XML) | 20,000 rows, inline strings |
| --- | --- | --- |
| `encoding/xml`, `RawToken` | Over the 5 s limit | 4.8 s |
| A scanner over string windows, with no allocation per tag (chosen) | 1.7 to 2.1 s | 1.4 to 1.6 s |

A spreadsheet library was not tried: the common ones are built on `encoding/xml`. ZIP and CSV remain the standard library's. Merged ranges follow the rows in the file, so a worksheet is inflated twice, and the first pass only searches for a string.

The module grew from 3.06 MB to 3.95 MB, which lowers the largest input from 5.3 MB to 4.4 MB; the checks of meaning and display made it 4.17 MB and 4.2 MB. Turning inlining off made it larger, 4.31 MB against 4.01 MB. Getting the room back would need hand-written ZIP and CSV readers and no `fmt`; a sheet of 180,000 rows did not seem worth that.

Three alternating runs, 0.1.0 against this version: a 4.1 MB CSV file takes 1.0 to 1.8 s against 1.9 to 2.3 s, and the sample 1.9 to 2.8 ms against 3.4 to 4.2 ms. A worksheet of 42,000 rows takes 1.8 to 2.8 s. One that inflates to 1 GiB is refused in 6 to 9 ms.

## Memory

One sheet took 10 MB in one build and 14 MB in the next, with far less live data. Go has no preemption on WebAssembly, and the collector's worker seems not to run until the only goroutine yields.

| Setting | 10,000 distinct sites and items | A workbook with a 3.7 MB photo |
| --- | --- | --- |
| `SetGCPercent(50)` | Memory limit | Memory limit |
| With `SetMemoryLimit` | 13.1 MB | 15.7 MB |
| With `Gosched` while reading | 12.1 MB | 15.7 MB |
| With both (chosen) | 12.1 MB | 15.2 MB |

`SetMemoryLimit` without `Gosched` still exceeded the limit with 20,000 sites. Storing each name once, and not per total, allowed 20,000 totals in 10.5 MB; before, they exceeded the limit.

## Checks on other people's files

None of these files is in the repository.

| Source | Result |
| --- | --- |
| 52 workbooks from readxl, libhxl and HDX, cell by cell against openpyxl | 45 identical, of 46 that openpyxl reads (51,737 cells). In the other, openpyxl leaves `_x000D_` undecoded. The 4 encrypted ones are refused. |
| The Himalayan Disaster Relief Volunteer Group's operations report (HDX, 1,153 rows) | Refused as it is: no title names the site. After four retitled columns and the deletion of 2 rows without a site, its 861 totals equal those of a Python sum. |
| 153 CSV files, mostly HXL samples and WFP prices | All refused; none is a supply sheet |
| 48 exports of made-up submissions by formpack, KoboToolbox's exporter | 40 right. The other 8 are CSV exports of a repeat group, which omit its rows, and are refused. |
| Output opened in LibreOffice with semicolons | 3 formulas from 0.1.0, and none now |
| openpyxl and XlsxWriter files with formulas | They store no result, or 0. Both are refused; saved again by LibreOffice, the openpyxl file is right. |

## Testing the source

The tests used to run the committed modules, and passed with a source that added each row twice. Comparing bytes alone would fail or prove nothing under another Go version. So the tests compile the source with the installed Go and run that, and also compare bytes if it is the version of `go.mod`. The generator and CI always use that version.
