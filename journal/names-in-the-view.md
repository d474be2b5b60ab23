# Published names in the view

## Problem

A name is mutable, and it was built from write-once jobs: a log `ceres/shared/version/NAME/1, 2, ...`, a log of names, a record of each publication, a record of each request, and markers of repairs. An index of such a log can be lost by a recovery or used by both sides of a fork. Twelve entries of this journal each close one consequence, and three bugs were still open: a lookup that preceded the conflict of a returning device, a version beyond a long gap, and an unmerged record that stopped all lookups.

Plain use showed two more faults. A second crew's `publish floods` erased the first one's closure, and the next route crossed that flood. And a guest token could replace any input, so that one photo or one empty file under a map's name stopped or falsified everyone's routes.

## Options

| Option | Verdict |
| --- | --- |
| Keep the logs, and add a compare-and-swap | It ends the lost update, and none of the three bugs. Rejected on paper. |
| The table inside the policy | A policy is sent whole, and its change makes the next view large for polls (B3). 200 names would send 25 KB a publication. Rejected on paper. |
| The table beside the policy, sent as differences | Built: the catalog, rules N1 to N3. |

### Ordering versions after a fork

| Option | Why not, or why |
| --- | --- |
| The last 32 ancestors of each version | It is also what makes a retry harmless, but a name that one side publishes 33 times would conflict with its own ancestor, and so would any device that returns late. |
| A three-way merge from the last shared epoch | That epoch is known only to within two views, and a device that returns late still conflicts. |
| A version vector with one element per writer or leader | It grows with churn, which replaces the leader about every ten minutes. |
| A version vector with one element per branch of the lineage | Chosen, with the 32 IDs for retries. A merge is then idempotent, so any device may offer any old table at any time. |

The first draft took a branch and an epoch for the name of one write. It is not: images can decide a change that the originals have not chosen, one view before their branch (V7). The originals' next write would then claim to have seen the images' version, and the merge would drop it. So a branch detaches the versions of the view before it. The scenario `undecided-name` and the Spin model both lose a version without that. The price is one false conflict: if a name was published in the very last view before a fork, and then over 32 times on the side without a branch only. It never occurred in 12,000 random seeds.

### When a returning device's names count

The old bug was a window between a device's return and its background merge. A merge beside the admission keeps that window whenever the entries exceed one message, which `forked-names` shows with 150 names. Now a request to join carries the entries instead of asking for admission, so no view lists a device without its versions. It costs the device one more view, and only if it has any.

### What a sender has seen

A required `--replaces` would have broken `publish floods` for the one crew that updates its own layer. So the default is what the same device and token have published or read. The token of the comparison is the content's digest and not the version number, which two sides of a fork, or a mesh before and after a recovery, can both use.

## Results

`ceres-sim run names`: field links and churn, 200 names, a publication and ten lookups each second. [performance.md](../docs/performance.md#names) has the table. At 100 and 1,000 devices the jobs' p99 did not move (179 to 183 ms, 140 to 138 ms), because churn changes the view every second anyway. At 12 devices it doubled, from 123 to 253 ms: that mesh had no view change in the first 30 s and 28 in the second, and a sealed epoch delays a job by a round trip. A publication a second is far above any real rate, so that was accepted.

**The aim of one round trip per lookup first seemed refuted above 16 members.** [lookup-by-poll.md](lookup-by-poll.md) reaches it. A barrier there runs through the leader and two levels of relays: 55 ms at 12 devices, 177 ms at 100 and 187 ms at 1,000. A poll would take two round trips, but it tolerates one unseen successor view, which may hold the publication, and it rests on a sample. Asking a small group alone takes one, and lets a minority answer. Leases need clocks. The barrier stayed, and the lookups of one request now share one.

Real nodes on emulated field links, medians in ms. The 5-node figures are the worst of three alternating runs, on a machine with a load of about 30; the 24-node ones are single runs.

| Request | 5 nodes, before | after | 24 nodes, before | after |
| --- | --- | --- | --- | --- |
| Lookup of one name | 132 | 57 | 278 | 172 |
| List of 21 names | 393 | 57 | 894 | 172 |
| Publication of a small file | 961 | 398 | 1,253 | 648 |

In 12,000 random seeds, a quarter of them with catalog clients, the checker failed once, by its own fault: it took a majority's view for the past of a minority's recovery, which it was a prefix of. Two earlier failures came from a simulated client that carried a write from one history into the other. Each of the eight mutations is caught within 19 seeds.

## Conversion

The old logs are read in one place, by a pure function that gives the answers of the earlier release. Its result enters the catalog like another history's. A converted version is ordered only by its ID, so a result from more records replaces an earlier one, and competes with a publication made since. Every later version carries a hash of the converted result, or a repeated conversion would revive it after 32 publications.

Stopping all lookups until every shard answers would be simplest. But devices upgrade days apart, so blocked shards are normal then, and routes would stop. A name is converted once its next two indexes are in readable shards, or five after a recovery. A version beyond a longer gap needs five entries and all their records to be lost, which is a mesh restored to an old state; the conversion is repeated when its shard returns.

One window remained. A device that has never had a majority since its upgrade holds its versions only as jobs, which are merged after its admission, and were converted up to 16 s later.

| Option | Verdict |
| --- | --- |
| Convert the device's own records before it joins | It holds only some shards of each log, and the core cannot call the application. |
| Each process converts again after every merge that it has heard of | It misses a version that the merge has superseded, which only the returning device can read. |
| Keep announcing the merge until the device has converted | The conversion needs a listing and a write, which that announcement stops. |
| A mark in the table that the device brings (N3) | Chosen. The mark precedes the admission by construction. Lookups wait while a present member has one, and the device removes it after its conversion. If it stops first, each process converts once for that mark. |

A device that stays in the history brings no mark. It has later versions than the mesh only after a recovery has trusted older disks, and then converts them as before.

The estimate was that this deletes 800 of the package's 1,395 lines. It deleted 855 lines in six files, and the page's download of every file to guess whether it is a map. But the package did not shrink: the conversion is about 460 lines until it can be dropped, and the comparison, the roles and the guests' rights are new.
