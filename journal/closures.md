# Closures that add up

## Problem

Floods were one published layer. Reports by several crews replaced each other, and a route without `--shared floods` crossed a known flood and printed no warning. A compare-and-swap ends the silent loss, but makes every driver merge GeoJSON by hand.

## Options

A report and a reopening are immutable events, and a reopening names the reports that it ends. The question was how a route reads the set.

| Option | Cost of a route | Verdict |
| --- | --- | --- |
| List the events | 0.64 to 0.75 s on field links in an empty mesh, more with history, and every shard must answer | Too slow, and one blocked shard would stop all routes. It remains as `closures rebuild`. |
| One catalog key per report | One barrier, and a read per report on a cold device | Every joiner downloads all reports ever made, and guests could fill the view. With 500 reports and 1% of the shards blocked, almost every cold route fails. |
| An index as shared content, replaced by compare-and-swap | One barrier | Ten concurrent reports take ten views in turn, and a fork leaves a conflict. |
| The same index, written beside any that the writer has not merged | One barrier: 57 ms at 5 nodes and 172 ms at 24. The first use of a version takes 230 and 540 ms. | Chosen. A reader takes the union, so concurrency and forks are one case. |

Each event stores the whole index anew, which is quadratic: an index of 2,000 points, the limit, has 141 KB and takes 26 ms to write, so reaching it stores about 140 MB. A base with deltas would divide that by about 30. It was left out, because one flight's photos are 3 GB. Geometry above 256 bytes stays in its event, so that a flood extent is not copied by every later report.

## The version

A route gets the compiled closures as its last shared input, and that input's digest is the version. So the job's spec shows what it used, the page draws it like any other layer, and a derived ID changes with it. The digest is repeated in an environment variable, which every client, the job stream and the outbox already carry. An argument would have failed the modules of earlier releases in old outbox entries.

At first two specs that differed only in the version were one job, so that a fixed ID always returned its outcome, and the command printed a warning. That was a wrong guess: a script that repeats `route/camp-7` got a route through a new flood with exit code 0, and the API gave no sign at all. Such a repetition is now a mismatch. Only the outbox ignores the version, because its attempts are one request. `off` differs from `none` for that reason: a route that was told to ignore closures must not answer a request that was not.

## What fails loudly

A late device's index is merged before its jobs, so for some seconds the index is named and unreadable. Rebuilding it from a listing automatically would drop exactly that device's reports. Routes fail instead, new reports are still saved beside the unreadable index, and only a person's `closures rebuild` gives one up.

A report that is queued offline leaves the outbox only once the index has it, and a queued route waits for it. Otherwise a driver's own route could overtake the report of the flood that cut the camp off.

## A queued route under a used ID

Each attempt of a queued route gets the latest closures, so the outbox first ignored their version when it compared its entry with the saved job. A new entry under a used ID then left the outbox as saved, and `ceres get` had the earlier route, through the flood.

The job's origin cannot decide whether an entry has saved it: only the answer for a committed job has one, and its time has a resolution of a second. Fixing the version at the first attempt would send a route with old closures after a long outage. So the entry's file records each version before an attempt uses it, and only those match. If another request has saved the job with one of them, the route is the one that this attempt would have got. The cost is one file write per route and version.
