# An overload starved catch-up, and `status` blamed connected members

**Found by** an independent test that checks client histories. 0.2.0 has it too.

**Symptom.** Five nodes at 2 Mbit/s got 600 jobs a second. A member that returned from a cut kept 3,000 unsynced shards for 90 s. `status` called their holders unreachable and pointed to `ceres recover`.

**Cause.** Repair is sent below quorum traffic, and congestion control keeps the uplinks full of that. After three timeouts a source counted as silent, and after 5 s the shard as blocked.

**Fix.** A request's last attempt travels as quorum traffic, and under a load limit its second. It asks for an odd page size, which tells the source to expedite the reply; so the wire format is unchanged. Under a limit the link stays in that mode. If a blocked shard awaits only present members, `status` says so and does not suggest a recovery.

The link emulator also starved the fragments of quorum traffic, which a real queue does not tell from single datagrams. At most 8 of those now pass a fragment. A share for repair there would have fixed only emulated links, not a priority qdisc.

Fixed pages of 2 KiB copied only 3 shards a second behind a long queue, so they grow from 4 to 16 KiB.

**Tests.** `TestCatchUpFinishesWhileQuorumTrafficFillsTheUplinks`, `TestShaperDoesNotStarveControlFragments`, `TestDiagnosisNamesRootCausesOnly`. In three real runs under the same load the member caught up within about 20 s, and no shard was reported blocked. The overload keeps marking up to 300 shards on any member, which catch up again.

**Cost.** One page of up to 16 KiB per round trip and source competes with jobs. A source of 0.2.0 still replies at low priority. Verification, handover and listings keep theirs.

**Second fix.** In 2 of 4 runs of an independent test, and 3 of 6 later ones, the member still copied only 6 to 10 shards a second. A trace showed full uplinks without a load limit. Each reply then ended the expedited mode, so each page of 4 KiB cost two timeouts, about 3 s. A link that starves again now stays expedited for 4, 16 and then 64 pages. A normal request that is answered at once resets that, so random loss rarely triggers it. In 8 of 8 real runs under 200 shards were left after 40 s. `TestStarvedLinkDoesNotTimeOutForEachPage` takes 4 simulated seconds instead of 35.

That costs up to 64 expedited pages per source after an overload has ended. The whole-mesh simulator did not show the bug: at 500 to 1,000 jobs a second its member caught up within 40 s.
