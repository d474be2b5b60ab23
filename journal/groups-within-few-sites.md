# Sites in the ranking

## Remote sites, and small ones

A camp behind a satellite received its share of the replicas, which filled its link and delayed other camps' jobs by up to 16 s. Its members now rank behind all that have space, and do not count when the site limit is chosen. Otherwise two fast sites and a remote one would put one member of every group there. The price is that one of those two then holds a majority. With 15 real nodes, three of them behind 600 ms and 1 Mbit/s, the slowest job of the others took 0.16 to 0.36 s in each 10 s after the camp had been recognized (one run, on a busy machine).

A small site could hold only twice the mean share, so sites of 30, 5 and 5 members had no limit at all. The bound is now ten times, as for stable members. A strict limit would put two phones on a hotspot into every group of a mesh of 1,000.

## Repair across backhauls

A newcomer copies from its own site only if the group already has a member there: in 61% of the cases with 8 sites, and 30% with 20. An earlier prototype let a group's sites follow its members' ranking, which raised repair traffic by half, because one departure changed them. So each shard draws its sites by their own scores, and each site fills fixed slots.

`ceres-sim run history-repair --duration 2m`, seed 1, in Mbit/s per backhaul for 14 days of history. Without slots it ran with `--tune SiteMoveInterval=1000h`, and with them with `--tune SiteMoveInterval=10s --tune SiteMoveCount=4096`. The blocked shards are those of `ceres-sim run site-cut --devices 400 --rate 100`, seeds 1 to 4, when 40% of the devices, or a little less, are cut off along sites. At most 8 (0.2%) are acceptable.

| Devices, sites | Sites per group | Half of the devices return | None does | With `--stable` | Blocked shards |
| --- | --- | --- | --- | --- | --- |
| 400, 8 | Any | 74 | 115 | 22 | 1, 6, 3, 1 |
| | **4** | **20** | **23** | **2.2** | 1, 1, 0, 2 |
| 400, 12 | Any | | | | 0, 1, 2, 1 |
| | **6** | | | | 3, 0, 0, 0 |
| 600, 20 | Any | 52 | 86 | 15 | 9, 6, 10, 6 |
| | 6 | 39 | 39 | 3.2 | 8, 12, 12, 5 |
| | **7** | **54** | **57** | **5.9** | 0, 0, 1, 0 |

The figures with stable devices rest on few departures, and their six periods vary tenfold.

Four of twenty sites would lie wholly behind such a cut in 1.4% of the groups, by calculation. Six lie there in only 0.07%, but marks block further shards, and the total missed the limit. Seven save less, but block fewer than groups without slots, which missed it too. So the bound for the calculated share is 0.03%. Beyond about 24 sites no number meets it, and there are no slots.

**Cost.** All copies together, those within a site included, rose by 15 to 40% without stable devices; I did not trace why. Three of eight sites hold a majority of 1,335 groups instead of 1,024. The p99 of the first 5 s of that cut was 4.5 to 6.2 s, against 5.1 to 5.7.

## Switching

The first design is commit `c2c623aa`. Its benchmark counted what a change moves, with 50 members per site:

| Change | Replicas that move | Groups whose majority is new |
| --- | --- | --- |
| Slots begin, 8 sites; 20 sites | 56%; 73% | 64%; 94% |
| A tenth site ends slots of four sites | 64% | 81% |
| A tenth site raises the sites per group | 17% | 0 |
| A site is added to 8, without slots; with them | 12%; 11% | 0 |
| One of 8 sites gets another ID, without slots; with them | 0; 12% | 0 |

With 14 days of history, the first row is 8 GB for each backhaul, during which most jobs wait for a catch-up. So slots spread and recede by 16 shards a minute, which takes 4.3 hours and about 4 Mbit/s, by calculation. A new mesh takes as long, while it has little to move. Pacing by the progress of repair would need another report in every heartbeat.

That design also gave a site one score per unit of weight. Rescaling all weights, as when many small sites lower the mean, then moved shards. A logarithm of the score divided by the weight does not depend on the scale.

## Stable members

A stable member ranks first in ten times the mean share of the shards. With a quarter of the devices stable, that leaves 2.5 such members per slot, and none for 8% of the single slots, by calculation. Those replicas churn twenty times as fast. So the stable members of a site rank first in all its slots once they can carry them within the bound.
