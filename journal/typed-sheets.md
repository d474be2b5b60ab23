# A sheet without a spreadsheet

**Problem.** A crew member with only a phone could not report a count: the page took files, and a rejected row needed an editor.

## What the form sends

| Option | Why not, or why |
| --- | --- |
| A new endpoint and a new kind of event for typed rows | The outbox, the day, copies, corrections, exports and attached devices would each need a second path. |
| **A CSV file with listed titles, sent like any upload** | Chosen. The node has no code for it. |

Three details differ from a file:

- A delivery's name has a part of its token. Equal rows from one device under one name are one delivery, which would have lost the second of two equal trucks.
- A count is sent with `again`. The question "another day has this file" guards against a stale file, and nobody types one.
- The token belongs to the draft, not to the tap. Two tabs that show one draft send one event.

The form refuses `1,200` and `1.200` instead of using the phone's locale, which need not be the typist's. Its Enter key moves to the next field, because a phone's keyboard would otherwise send half of a count.

## Where the suggestions come from

| Option | Why not, or why |
| --- | --- |
| The page reads `/v1/sum` | Each phone would download every total, and each sum asks all devices about their outboxes. |
| An event for each new name | A second job for a sheet, and a misspelling could never be removed. |
| **The node reads two days of sheets, and reuses the names** | Chosen. A corrected sheet takes its names with it. |

The node reuses a reading for 500 times its duration, up to an hour. So a small mesh offers a new name within seconds, and a large one spends at most 0.2% of its time on names, or one reading an hour. The browser adds what was typed on it.
