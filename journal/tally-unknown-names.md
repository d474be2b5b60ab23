# Names that no list knows

**Problem.** After [`tally` had learnt to ask](tally-declared-meanings.md), two tests of wrong answers remained. `Rice mbovu` (rotten) counted as an item, and `Bonde zima` (the whole valley) with a miscalculated total counted as a site. Asking about every new name would end both, and would ask a clean sheet 40 questions. So the question must come from the sheet's structure, and the words may only spare it.

## Items

| Option | Result |
| --- | --- |
| Search each item for warnings | The next language has others, and it asked about "Wet wipes". |
| A built-in list of staples, and a question about any further word | Most entries of a catalogue are a staple with further words. Not built. |
| Items that share their first word | The same for "Kitchen set" and "Kitchen knife". Not built. |
| The node passes the names that it has seen | The question then depends on the device and the order of the sheets, and a resent file gets other arguments. Not built. |
| **An item that has all words of another, and one run of further words** | Chosen. Sizes, units and about 110 listed kinds spare the question. |

The hash of a name is the sum of its words' hashes, so each candidate is one subtraction and one lookup.

I wrote the list of kinds first, and then counted the questions on the item lists of Sahana Eden (MIT licence), drawing 1,000 sheets from each. All of these questions are needless, and each is asked once for a template.

| List | Items | Asked in the whole list | Sheets of 10 with a question | Questions in a sheet of 40 |
| --- | --- | --- | --- | --- |
| IFRC's standard items | 11,575 | 296 | 0% | 0.00 |
| IFRC's emergency items | 2,467 | 31 | 0.1% | 0.01 |
| Sri Lanka's kits | 66 | 0 | 0% | 0.00 |
| Sri Lanka's catalogue | 83 | 3 | 3.6% | 0.71 |
| The default resources | 274 | 25 | 3.7% | 0.48 |
| New York's donations | 101 | 12 | 11% | 1.83 |

The worst lists mix categories with items, such as "Food" and "Dog Food".

An answer must also hold on a day when all the rice is rotten and the sheet has no `Rice`. So a sheet with an item of two words now costs one read of its template's hint. Using only the cached answers saves that round trip, but is a day late on a device that sends one sheet a day.

Across sheets, only the sum sees both names, whatever their order. It applies the same function to the day's items, and also requires one unit, because its question holds up everyone's sum. An item that no sheet of the day has in a shorter form is still counted under its full name, on a line of its own, which is what its sheet says.

## Sites

The same bytes can be a right sheet and a wrong one, so any rule trades needless questions for missed totals. The old rule needed a sum that was nearly right. The new one also asks about the site of the last row if it exceeds each other site and has at least half their sum, in three of four items. With one item and two other sites, or in the first row, it must be within a fifth of the sum. A name such as `Camp 7` or `Hilltop School` is spared.

`BenchmarkSiteQuestions` draws 2,000 sheets of log-normal sites whose names spare nothing. It then appends a total that lacks a site, has one twice, or is off by 100.

| Sites | Items | Clean sheets asked, old | New | Totals missed, old | New |
| --- | --- | --- | --- | --- | --- |
| 2 | 1 | 0% | 0% | 100% | 68% |
| 2 | 5 | 0% | 0% | 97% | 37% |
| 3 | 1 | 0.6% | 21% | 100% | 6.0% |
| 3 | 5 | 0% | 19% | 64% | 8.5% |
| 4 | 1 | 0.9% | 31% | 36% | 3.3% |
| 4 | 5 | 0% | 13% | 31% | 4.3% |
| 6 | 5 | 0.1% | 4.4% | 6.9% | 1.0% |
| 12 | 5 | 0% | 0.3% | 0.5% | 0.1% |

A needless question is one tap for a name, once; a missed total doubles a sum. A sheet of one site, which is the usual one, is never asked.

**What remains cannot be decided from the sheet.** A total of two sites that lacks one is a copy of the other, as equal rations are. One that is less than a part is any ordinary site. Only a question about each new site finds those, and that is the sum's list of sites. The slip must also be in the label's first sheet, because a right total raises the question, and its answer then holds however wrong later ones are.

## Fewer questions

I read all 242 lines of answers in `testdata/questions.tsv`, of which 208 remain. A search had chosen them, and 24 gave the right totals for the wrong reason: `Amount received` as stock with "the rows add", a `Ref` ignored with "the repeats add", `Expired?` ignored. They now have a person's answers, which an update keeps.

A question about a template costs one tap ever, so what matters is whether it can change a result:

| Kind | Decision |
| --- | --- |
| `Balance` beside an unlisted column | Removed if the card has an opening balance, because each row's arithmetic then proves it. |
| The year of `9 Jan` | Removed for the sheet's month and the previous one. |
| A date without a year and without a day, an error in 24 sheets | Counted unless the sheet has expiries. The report has `--01-09`, so an assignment asks about such deliveries. |
| Targets, drivers, vehicles, brands, observation dates, Russian and Ukrainian months, 7 remarks, 2 currencies, `Sofala Province` | Listed, each with the check of its cells. |
| One blank row inside the first site's rows, found by rewriting a sample in 72 ways | It made that site look like a total above a gap. Only a gap between two sites counts now. |
| An unknown column whose cells are all `OK` | Kept. Sparing it only moves the question to the day on which it matters. |
| An expiry before a date in a title, 23 sheets | Kept. It arises only without a day, which every sheet of a sum has. |
| `Township`, `State` | Kept. Listing them as areas would turn a sheet in which they are the site from a question into an error. |
| Other columns, remarks, worksheets and titles | Kept: `Recount`, `WET-2` and `Needs` have the same form. |

## Repairing a row

| Option | Why not, or why |
| --- | --- |
| The page edits the CSV text | It needs a second parser, and cannot edit a workbook. |
| The node converts the file to CSV for the page | That drops hidden rows' flags, strike-through and formats, so the repaired file would count rows that the original refuses. |
| **A repair is an answer about the file** | Chosen. It replaces one cell before any check. Storage, disputes, undoing and counting again from any device are those of other answers. |

A file with a rejected row is therefore stored, like one with a question.
