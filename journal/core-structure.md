# The shape of the protocol core

## Problem

The same code has to run under a real node and under a simulator with 4,000 devices, and several rules say "on disk before it is used".

## Options

None of these was built twice, so the comparisons are reasoning, except where a number is given.

| Question | Options | Choice and reason |
| --- | --- | --- |
| Output | Return a list of effects from each step, or call an interface | An interface (`machine.Host`). Reads of the store must be synchronous anyway, since 90,000 outcomes do not belong in memory. |
| Store seam | A typed record store with a fake, or an ordered key-value store | Key-value. The key layout, the codec and the repair scans then run in the simulator too. |
| "On disk before use" | Block the loop on each sync; keep a durable and a volatile copy of views and coverage; hold output | Hold output (`Env.Fence`). Blocking would put a slow SD card into every barrier, and two copies double the states to reason about. Job records bypass the fence and hold only their own reply. |
| C1 for 4,096 shards | Write each shard's coverage with each view, or store "in sync since" | The second. A view then writes only the shards that were marked or changed group. |
| Rendezvous | Recompute all groups per view (16 million scores at 4,000 members), or only those that a changed device scores into | The second: 2.6 ms for 7 joins and 7 departures at 4,000 (`BenchmarkApplyChange`). Views are immutable, so the simulator shares one copy among all devices. |
| Wire encoding | Protocol Buffers, or one function per type that both encodes and decodes | The second. The messages are the state machines' own types, with fixed-size arrays for keys, so there is no generated twin to convert to. The cost is a parser of our own, which is fuzzed. |
| Replies name a ballot by | The whole ballot (30 bytes), the round, or round plus incarnation | The last. My first draft used the round alone. That is unsafe: the transport delivers to whichever process now runs a device, and a restarted process counts rounds from 0 again. |
| Promises without a record | Keep each until the interval ends, or fold old ones into one floor per shard | The floor. In a stable mesh an interval never ends, so abandoned promises would leak. |
| Clones and damaged stores | A new key, which needs the invite, or a new instance number under the same key | The instance number, so a device can repair itself unattended. Revoking a key shuts out all its clones. |

## Departure from the planned load rule

Barrier requests and results were meant to travel through the tree, so that no device's load grows with the job rate. They go directly between the proposer and the runner. The relay hop would add a round trip (50 ms on a p50 of 204 ms, against a target of 250) and two more chances of loss. The price is that the runner handles about four datagrams per job, up to one request per device per 12 ms. A device's requests are cumulative, so beyond that the load stops growing. At 2,000 jobs/s the runner sends about 4,000 results a second, or 3.5 Mbit/s.

## One job per package

A review found that `register` also restored blobs, that `repair` mixed its safety rules with transfers, and that seven parts of `membership` embedded their parent and so could write any field.

| Question | Options | Choice and reason |
| --- | --- | --- |
| Parts of `membership` | A package each, interfaces between them, or named pointers | Named pointers. The leader, joiner and fork guard call each other in a cycle, so packages would need an interface for almost every call. |
| Shared fields of `Env` | Getters, or a test of who assigns them | The test. Getters would change every package, and their setters would still be exported. |
| C3 | Methods of `Repair`, or pure functions of a description of the merged copies | The second, in `coverage`. A case of its tests is one string, and needs no transfer. |
| Rule tests | Several real devices, or one device against a script | The script. The simulator already runs real devices, but cannot say which rule has failed. |

Each step was compared with its parent by the trace hashes of 600 random seeds and one run of each scenario, and all were equal. The hash covers the time and kind of each event and every answer, but not the content of messages.

The sums of timeouts in `machine/timing_test.go` leave little slack: 59.2 s for a restart of the whole mesh, and exactly 60 s for two failed workers under congestion. Both assume four queued jobs at their limit, and count no transfer.
