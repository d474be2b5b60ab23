# Attached devices

## Problem

Every device followed every view, and counted toward the field size. That failed in two ways.

- **The night.** Once half of the phones were off, the rest were no majority, and the mesh stopped until someone ran `ceres resize`.
- **Scale.** In the simulator, at 20,000 devices in 100 sites, an ordinary device sent 3.2 to 5.1 KB/s and its radio was awake for 74 to 93% of the time. The busiest device sent 18 to 21 Mbit/s, a view's snapshot had 1.56 MB, and the jobs' p99 was 6.4 to 20 s (three seeds).

Fewer views, lazy placement, aggregation by site and a standby leader each leave a cost that grows with the number of devices. Only a second tier removes it.

## Do attached devices count toward the majority?

| Option | Idle device at 20,000, simulated | Verdict |
| --- | --- | --- |
| They count. Each holds a slot at a member, and each poll samples 275 slots. | 13 to 14 B/s and 8 wake-ups a minute while all are on; job p99 229 to 251 ms | Rejected. With a fifth off, which is a normal day, a sample needs 910 slots, and polls fall back to full counts: about 155 wake-ups a minute in two seeds of three. The night still stops the mesh, and a group's acceptances can no longer replace a poll: with that shortcut, 48% of a field committed 182 jobs. |
| They count, and a schedule lowers the field size for the night. | The same by day | Rejected. P4 then depends on wall clocks, and fails for devices that start early behind a cut. |
| A SIGTERM lowers the field size. | | Rejected. 25 devices could commit while 75 restart behind a cut. |
| **They do not count**, just as a phone with only the web page does not. | Measured below | Chosen. No rule of the protocol changes. The price is that many phones without a majority of the members commit nothing. |

The first option is in the history, as a patch against 83571f4, in the commit "journal: keep the prototype that counts attached devices by polls".

Because the core sees an attached device's request as the proxy's own, the simulator, the mutation switches and the Spin model have no new rule to cover.

## Where the seam is

| Option | Verdict |
| --- | --- |
| Forward HTTP requests to a member's API. | The outbox, the registration of a sender, the day of a sheet and the origin of a job belong to the device, so each handler would need a local and a remote half. It also needs a stream transport with authentication of its own. |
| Run the scheduler on the device, and tunnel protocol messages. | The proposer needs the view, which is what the device must not follow. |
| A second implementation of the API's `Device` interface. | It repeats the reading of inputs, the disk budget, the program store and the output cache. |
| **The same `Node` with a driver that has no core.** Eight calls go to a member, which makes them on its own `Node`. | Chosen. Everything above `Node` is unchanged, except that a sum asks for the members with `ReadView`. `call`, the one way into the core, refuses on an attached device, so a method that is added later fails with a clear error there. |

A member's tests of jobs, shared files and both clients run unchanged on attached devices.

## Calls

The transport is unreliable, so a call is a request, polls every 400 ms, and a response that the proxy keeps until it is released. The polls are also the failure detector: 2 s without any frame starts a search. A proxy has almost no state for a device between calls, so 16,000 idle devices cost the members one session each and 800 pings a second in all.

- **Blobs** use the existing exchange in both directions, with its congestion control. The proxy fetches a job's blobs before it submits, so no receipt depends on a phone. A response above 48 KiB, such as a page of a listing, is a blob too: as one fragmented message it would have had the priority of quorum traffic, and no congestion control.
- **A blob transfer stays inside its call.** The exchange may wait minutes for a silent source, so the device goes on polling, and a silence cancels the transfer.
- **Encoding.** `encoding/gob` repeats its type descriptions in every message that may be lost, and JSON changes strings that are not UTF-8. The codec of package `wire` already had most of the types, and a test by reflection fails if a type gains a field that it drops.
- **The router must not see these sessions.** It takes silence for a broken path, and would probe each sleeping phone. A flag in the handshake's statement keeps both ends off it.
- **Choice of a proxy.** The first member that answers returns 16 referrals in an order that is a hash of both IDs, those of the device's site first. The device then races the first four. Otherwise all devices that were started with one `--peer` would stay on it, beyond its 2,048 sessions.
- **The first answer was not enough behind a NAT.** In camps behind NATs, two of three devices with a member beside them settled on a public one, which sees only the NAT's address and so refers them to no local member. A device with a distant proxy now runs discovery for 2 s, then every 5 minutes, while its calls go on. It pings only members of its own site then: a search of all 16 referrals costs a handshake each, which alone would exceed 25 B/s.

## Results

| Measurement | Result |
| --- | --- |
| 6 members and 18 attached devices on links of 25 ms with 1% loss. 15 go off, half of them by SIGKILL, and then a member dies. | 200 of 200 jobs committed, median 0.18 s, slowest 4.9 s; the field size stayed 6 |
| A request to a proxy that has died, or has left by SIGTERM, on a link of 25 ms | Committed after 2.3 and 2.2 s |
| A 3 MB input at 5 Mbit/s, whose proxy is killed or frozen after 2.5 s | 11.0 and 11.2 s, against 6.5 s without a fault: the upload starts again |
| 200 devices beside 7 members on loopback | No view change; 13 to 49 devices for each member; 4.3 MiB of proportional set size each; a sum that asks 100 senders takes under 0.1 s. After two members were killed, one job on each device committed within 2.2 s in all. |
| An idle device beside 5 members, 120 s | 7.0 B/s sent and 7.5 B/s received; 3 exchanges a minute; 48 thread wake-ups a minute in the process |
| Its memory | 5.6 MiB anonymous, 30 MiB resident with the executable's pages |

Not measured: any mesh of more than 207 processes. The ping and its answer have no field that grows with the mesh.

## Changing a role

| Option | Verdict |
| --- | --- |
| `--role attached` converts the directory at the start. | A stopped member may hold the last copy of a shard, and still counts toward the field size. |
| `ceres leave` writes a marker, and a second command converts the stopped directory. | Three steps, and the marker is wrong once the node has been restarted in between. |
| **One request to the running node**, which leaves and then replaces its driver, as it does after a fork. | Chosen. The proof that nothing depends on the device is the one that `leave` has just made. |

The device takes a new ID both ways, because the view has recorded the old one's departure, and a new member has an empty store. It also stops being a sender: in a small mesh every member is one, and sums would wait for a phone that never sends whenever it is off.

The test of revocation found that sums went on waiting for a revoked sender, member or not. They read a list of revoked IDs that nothing wrote, and knew a sender by eight digits that do not name its key. Retiring the sender in `ceres revoke` missed the API, so the amendment now writes that list, and a registration names its key.

## Sums ask attached senders

At first an attached device answered no poll, and settled a day only by declaring it finished after midnight. A test as a crew showed why that fails. With one phone that had sent a sheet, today's sum was incomplete all day, so headquarters had to accept the phone's absence while it was connected. It never went away, so nothing ended that acceptance. It later left the range and queued 900 kg, and the sum was complete with 1 kg of 901.

| Option | Verdict |
| --- | --- |
| A connected device ends an acceptance that names it. | Safe, but today's sum is then never complete. |
| The keepalive says that the outbox is empty, and the proxy answers for the device. | The flag is up to 20 s old, so a sheet that is queued just after a cut is missed. A lease would make queueing wait for 20 s. |
| **The sum asks.** A round over the tree finds the members that have attached senders, the summing member calls those, and they call their devices. | Chosen. Each answer follows its query. Only senders are woken, and only by a sum. It costs every sum a second round beside the first, and 2 s while a sender has been off for under 45 s. |

A device can still miss a sum without noticing, as when it sleeps. So it also reads whether it was accepted after each query, after each change of proxy, and every 5 minutes by the wall clock.

## Networks

The plan was to let an attached device use the members' relays. It needs none: a relay is a member that the device can reach, and such a member can be its proxy, with one hop less and no routing state on the phone. The real gaps showed in namespaces:

- **Referrals.** In a mesh behind NATs, all 16 were private addresses of other sites, so the death of the contact stranded the device. Public addresses and forwarded ports now have reserved entries. A job then committed 2.1 s after that death, and 5.1 s with UDP blocked (busy machine).
- **A small MTU.** Pings pass and calls do not. Members find that with periodic probes, which an idle device cannot afford, so it probes only when it has a request.

## Advice on roles

The first idea for "off last night" was to count evictions. They stop with the majority, which is exactly the night in question. A member samples its view instead, and counts those that return with a new incarnation after a gap. The first sample after the gap still lists the old incarnations, which hid every return in the first version.

Related: [guests](attached-guests.md), [workers](attached-workers.md), [idle cost](attached-idle-cost.md).
