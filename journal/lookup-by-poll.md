# A lookup in one round trip

## The problem

A lookup of a name was a barrier, which runs through the leader and two levels of relays above 16 members: 171 ms on 24 real nodes, against 57 ms on five. Every route needs one, for its roads and its closures, and no lookup may return an older version than a confirmed one.

## Options

| Option | Verdict |
| --- | --- |
| Submit the job on the installed view, and check that view beside its lease | A fixed ID could commit with stale inputs unless the write waits for the check, which leaves three round trips of four for a short job. The commands resolve names before they have an ID, and would gain nothing. |
| Make every view with a publication large for polls (B3) | One line. Each publication would then fail the polls of all jobs in flight, and one every 15 s reaches their p99. |
| Confirm a publication only after one more view | A poll then proves that no confirmed one is missing. But two reads could go backwards in between, and each publication takes up to a second longer. |
| Ask the shared poller | Two round trips, plus up to 100 ms until its next poll. Chosen for a busy mesh, where that wait is 20 ms. |
| **The reader polls, and each reply says whether it knows of a change to the catalog** | Chosen. The polls of jobs are unchanged, and ignore that. |

The earlier journal rejected polls because they tolerate one unseen successor view. The tolerance is needed only for the membership. A poll's quorum meets every quorum that decides the successor, so if no member of it has accepted a change to the catalog, none was decided. It rests on the same sample as P4, with an error of 2⁻⁸⁰.

A reply must count an *accepted* change, not only an installed one. Otherwise the leader reads the new version while the others have not heard the decision, and a later read elsewhere returns the old one. The scenario `polled-name` fails without either half.

A poll costs up to 256 messages each way, where a barrier is shared by all who wait. If every job of a burst had one, the mesh would send four times as many. So in a mesh that is busy, or has more than one poller, the reader asks a shared poller instead, which is polling for the jobs anyway. That takes two round trips, or about one within a site. The first version fell back to the barrier there, which took 196 ms at 1,000 devices and 2,000 jobs a second.

## Results

Simulated, 64 devices on field links, 20 lookups a second and a publication every 3 s (`TestLookupTakesOneRoundTrip`), in ms:

| Mesh | Barrier: p50, p90, p99 | Poll |
| --- | --- | --- |
| No sites | 187, 215, 284 | 58, 59, 246 |
| 8 sites | 179, 211, 273 | 90, 109, 274 |

With sites, each site's count waits up to 50 ms for its next shared local poll. The tail is the lookups that meet a publication, and take the barrier after their poll.

On real nodes and an idle machine, the medians in ms of three alternating runs of `scripts/time-routes.py`. The changes are this one, one lookup for a whole route, compiled roads after a plain `publish`, and a command that does not decompress its module:

| Request | 9 nodes, before | after | 24 nodes, before | after |
| --- | --- | --- | --- | --- |
| Lookup | 57 | 57 | 170 | 59 |
| Route on 10,000 km, by the API | 299–333 | 273–303 | 465–474 | 275–287 |
| The same by the command | 354–392 | 293–316 | 508–536 | 298–315 |
| Route on 1,500 km of published text, by the API | 772–779 | 201–211 | 904–936 | 207–215 |

The poll by itself gains 111 ms at 24 nodes, the compiled roads about 570, and the command about 30.

## What went wrong

- The flag was first one more byte in every reply. That shifted the timing of an unrelated simulated test past its limit, which three of ten seeds exceed without any change. A reply with the flag is now a message type of its own, so jobs send the bytes that they did.
- A route's two lookups, of its names and of its closures, shared a barrier by running at once. Two polls of one device are 20 ms apart, and the Go and Python clients sent theirs one after the other anyway. The list of closures now has the names of the roads too.
