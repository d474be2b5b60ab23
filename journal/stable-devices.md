# Stable devices and sites in placement

## Problem

Under field churn every device's share of 14 days is copied every few minutes: 39 Mbit/s of each of 20 backhauls with half of the devices returning. And a site could hold a group's majority: of 4,096 groups, 26 with 8 sites and 708 to 793 with 3.

## Weights

`go test -run '^$' -bench WeightPolicy -benchtime 1x ./internal/protocol/repair` models 24 shards of 4,000 devices. A quarter departs 20 times less often, and none returns.

| Rule | Copies per shard and minute | Note |
| --- | --- | --- |
| Equal weights | 0.86 | |
| Holders stay until they depart | 0.53 | The group is then no function of the view |
| Declared devices, weight 100 | 0.086 | Needs an operator on each |
| Declared, first within 10 times the mean share | 0.059 | `--stable-after 1s` |
| Proved in 30 to 60 minutes, weight 100 | 0.112 | A few stable devices hold up to 100 times the mean |
| The same, always first | 0.077 | Seven stable devices hold everything |
| The same, first within 6 times the mean | 0.182 | |
| **The same, first within 10 times the mean** | **0.083** | Chosen |
| Proved in 15 to 30 minutes | 0.224 | Too many short-lived devices pass |
| Proved in 1 to 2 hours | 0.100 | Too few long-lived ones do |

Erasure coding was not built: by calculation it halves the traffic, and loses recovery from one member.

The chosen weight is 2³², but only in the shards where the member's plain score is best. That bounds each device's load whatever the others are, in integers. On paper I rejected a weight that the leader adapts to the stable share, which rescans every shard at each step, and reserved positions per group, which put the only stable device of a site into every group. [capacity.md](../docs/capacity.md#planning) has the full protocol's figures; that run had a site limit of 2.

## Sites

A strict limit puts a lone device with its own subnet into every group. So the proposer sets one only if the sites can carry it, and raises it when they no longer can.

I first used a limit of 2 where it was cheap, to survive a site and one more member. `ceres-sim run site-cut`, seed 1, with that rule:

| Devices, sites, cut | Limit | Groups whose majority is cut off | Blocked shards | p99 in the first 5 s |
| --- | --- | --- | --- | --- |
| 300, 3, one (two cuts) | none | 708, 793 | 1, 2 | 5.7, 4.2 s |
| | 3 | 0, 0 | 0, 0 | 2.2, 1.1 s |
| 400, 8, one | none | 26 | 0 | 624 ms; p99.9 5.5 s |
| | 2 | 0 | 0 | 574 ms; p99.9 599 ms |
| 400, 8, three | none | 980 | 8 | 4.4 s |
| | 2 | 919 | 0 | 5.7 s |

With it, more groups have a member behind any one slow site. Two congestion tests failed then, one of them on 5 of 30 seeds against 2 without a limit, which is too few to be sure. I dropped the rule, since a minority is all that a cut needs.

With the final limit of 3, cutting one site blocks no shard, of 3 sites or of 8. Simulated p99 of the headline load over three seeds is 139 to 140 ms before and after, and 138 with `--stable`; with unequal devices it is 191 to 193 before, 191 to 196 after, and 190 to 194 with `--stable`.

## What got worse

A random 60/40 cut of 100 nodes with history took 27, 8 and over 30 s to absorb with 25 stable nodes, against 8, 15 and 16 s, and once blocked 2.7% of the shards; see below. In the join storm all nodes were ready after 5, 38 and 4 s, against 15, 15 and 14.

A mesh of 18 processes in 3 sites that `53b4c6b` had written listed the same 3,000 outcomes after the upgrade.

## A 60/40 cut with history

`go test -run '^$' -bench CutWithHistory -benchtime 1x ./internal/verify/sim` cuts off 40 of 100 devices under churn, with 94 KB in each shard. Each cell has three seeds, and the last column is for the chosen rule.

| Stable devices cut off, of 25 | Seconds to normal latency, before | Chosen | Only the copies up to a majority first | That, and `MaxHeldShare` 1/8 | Blocked shards of 4,096 |
| --- | --- | --- | --- | --- | --- |
| No stable devices | 16, 8, 10 | 8, 8, 9 | 7, 7, 9 | | 6, 7, 7 |
| 10, the mean | 10, 13, 13 | 11, 10, 9 | 10, 9, 10 | 8, 9, 7 | 3, 4, 3 |
| 13 | 20, 24, 29 | 20, 18, 21 | 18, 19, 20 | 11, 12, 11 | 17, 13, 10 |
| 16 | 30 or more in two | 30 or more | 30 or more | 17, 17, 12 | 113, 72, 67 |

The third run before the change ended in a panic of the simulator's monitor, which does not track the preloaded records.

- **Blocked shards follow the cut.** The 25 hold nine tenths of the replicas, so one draw decides for all groups at once. With 16 of them gone, 67 to 82 groups have no member left, and up to 2.8% are blocked. The real run's logs were not kept, so that is an inference for it: its churn also kills stable nodes. No order of copies helps such a shard.
- **The sources' uplinks are the limit.** Eviction takes 4 to 5 s. The 9 to 15 remaining stable devices then send 28 to 47 MB/s, their whole links, of 0.8 to 1.5 GB. A shard takes jobs once four members have all its records, which is one to three copies. A job that asks for one earlier waits about 0.7 s.
- **The order was a fault.** Shards without a majority went first, but with all their newcomers: 360 copies a second restored 100 majorities. A newcomer now counts those that rank before it, so the fourth copy of every shard precedes any fifth. A newcomer that was marked had also lost its urgency. Ranking only the copies up to a majority was as fast, with a second constant, and did not put a shard's second copy before another's fourth.
- **Pacing plays no part** without sites. With them, a group's sixth and seventh copies now always wait for it.

Real processes, in three alternating runs after the change, took 27, 6 and 20 s with `--stable`, and 11, 10 and 9 s without. By their logs the cuts took about 10, 8 and 14 stable nodes. They blocked 0.34, 0.07 and 0.10% of the shards, and 0.15, 0.24 and 0.22%. An earlier run of the first seed took 30 s or more, which its cut does not explain and I did not trace. Other work kept the load average between 57 and 717 on 32 cores, and the one run of the old code never became ready, so only the simulation shows the gain.

A share of 1/8 halves the worst cases, and cuts the blocked shards of the last row to 15 to 33. I did not adopt it: below 560 devices it returns replicas to devices that churn, over half of them at 100 by calculation, which costs repair traffic every minute. Copying from newcomers that have finished would use four times the uplinks, and was not built.

## Wrong guesses

- **The same site is always the best source.** A marked member's neighbours have often missed the same writes, so only a first copy prefers them.
- **The slow flag is independent of the weight.** Stable members write more than the relays that they compare themselves with. On a busy machine two of 25 became slow after a restart, each handed over 1,000 shards, and the mesh took 110 s to be ready. A stable member must now be slow for a minute.
- **Promotions are harmless.** When a quarter of 100 joiners had `--stable-after 1s` and the mesh 90,000 outcomes per device, they replaced half of each group faster than they could copy: p99 was 5.2 s, on a busy machine. The default spreads promotions over 30 minutes. Nothing paces them by the progress of repair.

## Congestion tests on other seeds

Any change of placement changes every simulated trace. Without this change, `TestGradualOverloadIsLimited` failed 2 of 48 runs, "all routes get longer" 2 of 30, and "more jitter and loss" 1 of 480. The satellite case failed 1 of 12 with an intermediate version, and none of 12 without it; its median lies between two modes.

## The cost of a view

Three alternating runs of the headline load on one machine showed a cold start of 36 to 56 s, against 27 to 49 s before weighted placement, and 30% more CPU time in all. I blamed the compilation of the built-in programs, but only one node on a machine does that. A profile of 300 starting processes had three quarters of the event loop in `reselectGroups`, before the change too: a joiner replays the views since its snapshot, and in a young mesh each one touches nearly every shard. Each touched shard cost a map entry, a selector and a sort.

A ranking now keeps its scores, and a change is merged into it. The trace hashes are the same. `BenchmarkGrowth` takes 90, 141 and 98 ms against 318, 464 and 293, and allocates a fifth as much. `BenchmarkApplyChange`, at 4,000 devices, stays at about 1 ms. The 300 processes on 8 cores were ready after 21 s against 40 (one run each). The scores take 0.3 MB per device.
