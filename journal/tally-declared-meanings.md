# `tally` asks instead of guessing

**Problem.** `tally` accepted any input unless a word list objected. About 30 journal entries each add words or a rule for one wrong total, and 13 tests of known bugs remained. Five tonnes and 200 cups of the unit "other" gave 205; diesel and petrol under `Type` added; a running log counted yesterday again. In a week's trial it also refused 4 of 10 harmless remarks, and kept `l` and `litres` apart. The cause is the default: no list is complete, so each new word was a wrong total.

## Options

| Option | Result |
| --- | --- |
| More words | Four passes did that. The [next language](tally-indistinguishable-sheets.md) has the same pairs. |
| Refuse an unknown column | A five-line prototype ended four wrong totals. But it [refused 64 of 102 ordinary titles](tally-unknown-title.md), and every form export, with no remedy but editing each file each day. |
| A strict template, and a form | Right for typed entry, but crews already have their sheets. |
| **Ask once, and keep the answer** | Chosen. An unknown word costs a question, not a total. [How answers are kept](template-answers.md). |

## Rules that followed

- **No list excludes a row**, apart from listed total labels. Lists only spare a question, so a missing word is harmless.
- **A listed title holds only while its cells fit.** `Price` must have numbers, `Batch` a digit, `Category` a listed category, `Date` a date. Otherwise the column is asked about. That replaced the search of all text for about 250 words.
- **The key sets the scope.** `site,item,quantity` is everyone's template, so an answer that could hide a mistake ("equal rows add", "these formulas are right", an untitled last column) holds for one file.
- **The day is an argument.** Reporting only the range of dates lets the sum object to a running log, but the person could then only count all rows or edit the file daily. With the day, the answer "running log" counts that day's rows. The range remains for a sheet that is moved.
- **A log is compared with its last sheet.** With "only today's rows", an independent test lost a delivery that was entered a day late, and an undated log still counted twice. A digest for each skipped day would ask about a log's unsent history every day. One linear digest of all earlier rows asks once: it must equal the earlier rows plus the totals of some earlier sheet. The same digest of an undated sheet without its last rows, or without its first (a log can have its newest row on top), finds yesterday's sheet in it.
- **Only numbers tell waybills apart.** The same test counted `WB-123` and `123` as two deliveries. Dropping the letters everywhere would fold `A-17` and `B-17` into one copy, so equality uses the whole reference, and difference its numbers.
- **The order in 03/06/2027 is asked only where it matters.** Each comparison is kept under both orders.

## Old against new

All 1,055 distinct inputs of the old tests, apart from their UTF-16 copies, with no answers:

| Old | New | Count |
| --- | --- | --- |
| Counted | The same output | 214 |
| Counted | Another spelling of one name | 1 |
| Counted | A question | 232 |
| Counted | An error: a date without a year, and no day given | 24 |
| Refused | A question | 364 |
| Refused | An error | 211 |
| Refused | Counted, rightly: 7 headers without rows, a second `Camp:` heading, 1,000 total rows | 9 |

These inputs were written to probe word lists, so they overstate the questions. Each input that counted still gives its old totals, with the answers in `testdata/questions.tsv`, which also pins each question. An independent generator of 2,000 sheets with 40 kinds of trap went from 211 wrong totals to 45, with none new. Those that remain are a lone negative quantity, and an unlisted warning inside an item's name, which has its own total.

Public files, with model-chosen answers:

| File | Old | Questions | Then |
| --- | --- | --- | --- |
| Sahana Eden's stock of Philippine warehouses, 152 rows | Counted | 5 columns, 4 units | Equal to an independent sum |
| ESUPS stock of Vanuatu, 6 rows | Refused | 3 columns | Counted |
| Himalayan Disaster Relief Volunteer Group, xlsx, 1,153 rows | Refused | 15 columns, 1 unit, 2 headings | An error: one village name in two districts |
| Nepal's distributions of 2015, from UN OCHA's data | Refused | 10 columns, empty quantities | An error: rows without a site |
| OpenBoxes' sample inventory | Refused | 1 column | An error: it names no site |

## Cost

| | Old | New |
| --- | --- | --- |
| Lines without the file readers and tests | 5,069 | 4,676, with shorter lines |
| Module | 4,209,327 bytes | 4,179,425 |
| 40 rows | 3.0 to 3.3 ms | 3.0 to 3.7 ms |
| 1,000 rows of stock | 26.1 to 26.3 ms | 12.6 to 17.9 ms |
| 1,000 deliveries with waybills and remarks | 23.4 to 27.6 ms | 16.2 to 23.3 ms |
| 4.15 MB, 20,000 totals | 1.9 to 2.3 s | 1.9 to 2.0 s |

Each is the median CPU time in the sandbox, in three alternating series on a machine with a load of 45 to 100. The minima for 1,000 rows of stock, which that disturbs less, are 15.1 and 10.1 ms. The profile is flat.

## Wrong guesses

- I expected to delete 2,500 lines net. The 12 deleted files had 2,316, but the questions, the dates and the checksum took most of that back.
- I meant to delete the arithmetic that finds unlabelled totals. Then a dozen sheets that were refused would count twice, because a clean sheet cannot be asked about each site. It stays, and only raises a question.
- So does a list of about 70 warnings, for names of sites and areas. Applied to every word of an item, it asked about "Wet wipes" and "Whole milk".
- The first module was 33 KB larger than the old one. Two instances of `slices.Sort` took 32 KB, and inlined helpers 70 KB.
- The peak memory with 20,000 sites reached 15.5 of 16 MiB. Smaller entries for the areas did not help. Folding a name without an allocation, with smaller terms, brought it back to the old 14.5.
- My tests first searched for any answers that gave the old totals, and took any question for a refusal. That hid a fault: with "leave out expired rows" stored, the title `Next count: 1 July 2027` dropped goods that expire in June. A date that may only raise a question had come to exclude rows. An independent test found it, and that a skipped heading reached into the next site.
