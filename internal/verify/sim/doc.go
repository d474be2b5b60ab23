// Package sim runs the production protocol core on simulated networks, disks, clocks and executors,
// injects faults, and checks the promises.
//
// A run is a pure function of its Options: all choices come from seeded generators, and none depends on
// the scheduling of goroutines. A scenario is straight-line code that alternates between injecting
// faults and advancing simulated time. docs/simulator.md has the commands and the exemptions. Messages
// pass by pointer, except with Options.Encode and in a tenth of the random seeds.
//
// # Traces
//
// In a trace, d3 <- d5 e7 Prepare{...} is a delivery to d3 from d5, whose view has epoch 7. -x is a
// lost message with its reason. d5/0795 is an incarnation, and 7.1.d5/0795 a ballot. Search for VIEW,
// CONFIRMED, ANSWERS, TRIGGER, SCRIPT, EPISODE, EXEMPTION or a job ID.
//
// # What is simulated
//
//   - Network: Delay, jitter, sites at unequal distances, shared backhauls with tail-drop queues, a
//     rate per device and direction, three priorities, fragments with selective retransmission. Its
//     faults: Random and bursty loss, a congestion limit, duplication, long delays, one-way and
//     overlapping partitions, dropping or holding back chosen message types, a path that drops large
//     datagrams, new addresses.
//   - Topology: In some runs, each process selects its paths with the production routing.Router. Sites are
//     routed, firewalled, behind a NAT with preserved or random ports, chained by devices with two
//     interfaces, or isolate their clients. Blobs need a working path, but take no time on its relays. Its
//     faults: A relay crashes, restarts or pauses; a router gets a new address and drops its mappings.
//   - Disk: Ordered key-value store with group commit. Its faults: Slow, full, a crash loses a suffix
//     of the unsynced steps, restored files, an old image, empty, cloned, a failed checksum, a damaged
//     log tail.
//   - Blobs: Unverified after a restart; fetched at link rate from a reachable holder, by priority,
//     with a change of source while queued and without forwarding of partial blobs; collected when the
//     core does not reference them. Its faults: Source lost during the transfer; corruption and read
//     errors, found only when the file is opened.
//   - Executor: A run time, a result, limit or trap, and a unique execution ID. Its faults: Failures,
//     pauses, slow and damaged devices, devices without workers, outputs that differ between two
//     architectures, time limits that only some devices reach, and one device with wrong results.
//   - Process: Its own clock. Its faults: Crash, pause with or without the clock, up to 20% rate skew,
//     graceful leave, total power loss, join storms.
//   - Attached devices: The production state machines of package proxy, and workers that their proxy
//     leases jobs for. Its faults: The proxy crashes, restarts, pauses or is cut off, with or without the
//     device; the device crashes or pauses.
//   - Operator: The commands' calls into the core. Its faults: Paused workers, revocation, permanent
//     leave, resize, mild and severe recovery.
//
// # Random runs
//
// The seed picks 2 to about 25 devices, groups of 3, 5 or 7, 1 to 8 shards, the tuning, the links and
// the faults. Clients race different inputs under each ID, through members and non-members; some submit
// once and leave, some read or list. Faults come from three sources:
//
//   - Timed faults arrive at random times. Most seeds enable few kinds, because a deep schedule needs a
//     mesh that still makes progress.
//   - Triggers inject a fault directly after a protocol step, such as an accept, a confirmation, a
//     seal, a decision or a transfer page.
//   - Scripts (scripts.go, 30% of seeds) chain several such steps, for example: decide a view with a
//     bare majority, roll back one voter's disk, and move it to the minority side.
//
// A quarter of the runs without a script have a topology. A restricted one replaces the episode below,
// and stays for the verification if all its relays still exist.
//
// A run restores either any number of directories that the driver detects as copies, or undetected
// images of one device. One kind of fault destroys every copy of an output; the run then ends by
// resubmitting its job, after which the group must have it again. Some seeds repeat up to all runs as
// spot checks, or ask for verification. No view may list a healthy worker as faulty, no listed one may
// start a run, and only its unverified jobs without a self-check may have wrong results.
//
// Then 63% of the seeds go on with one episode:
//
//   - A minority stays off or cut off, in one direction or both. Expected: The majority passes the
//     verification below.
//   - For 85 s, faults hit only a minority. Expected: Saved jobs commit within 60 s meanwhile.
//   - A clear majority moves to another site in batches, over up to 3 minutes. Expected: Those who stay
//     commit nothing. It commits there, unless they decided the last views.
//   - All devices stop in any order, and any clear majority starts again. Expected: It resumes without
//     a command, unless it lacks those that stopped last.
//   - Old images of a minority start within range, the founder's one-member view included, or several
//     clones of one. Expected: They join before they answer.
//   - A cut-off minority starts from old images, or runs the severe recovery step. Expected: After
//     healing one side goes on and reports the fork. Within 60 s it has every job that either side
//     reported, with the same outcome and its output.
//
// Last, everything heals and the run is verified. Every saved job must commit within 60 s without any
// request for it. Within another 60 s every ID must read as committed or not found, new jobs must
// commit, every device must be a member and a voter, unreachable devices must have left the groups, and
// each outcome must be on its whole group. If missing devices exempt the mesh or a shard, an operator
// then recovers it, and it must pass again without those exemptions.
//
// # Checks
//
// internal/verify/history judges P1 to P5 from the clients' requests and answers. A side of a partition
// is a minority unless it holds a majority both of the view and of the field, whose size only an
// operator lowers. A clear majority is a quorum of V5 among all devices. From about two thirds it holds
// one in every view that V6 allows, and no lost quorum exempts it. The simulator also watches each
// saved job's deadline for the whole run, counting from when a majority has been free of faults, and
// adds invariants that fail long before a client could notice:
//
//   - view-fork, view-gap: Two devices installed different views for one epoch, or an epoch was
//     skipped.
//   - field-size: The field size grew beyond the present members, or fell within a day without an
//     operator's command.
//   - majority-evicted: A view dropped a majority of its predecessor that had not asked to leave.
//   - idle-history-won, larger-history-lost, both-histories-yield, fork-survives, fork-unreported,
//     false-fork: A fork was resolved or reported wrongly.
//   - fork-lost-job, revocation-lost: The merged mesh lacks a job or a revocation of either side, or no
//     device lists a conflict.
//   - stale-name, minority-name, refused-name, false-conflict: A read of the catalog lacks a version that
//     an earlier answer or a member's lost history had; a write is confirmed while half of the field lacks
//     it; a refused write takes effect; or ordered versions compete. A quarter of the seeds use the catalog.
//   - ballot-reused: One ballot and phase carried two values.
//   - confirmed-value-changed: A version above a confirmed write has another spec or outcome.
//   - false-coverage, missing-blob, missing-input: A device covers an interval but lacks a write
//     confirmed in it, or that write's bytes.
//   - lost-write, lost-output: A confirmed job, or a committed output, is on no disk.
//   - scheduler-leak: A device's count of save permits, slots or backlog differs from the sum over its
//     tasks, or a task waits for a permit that it would never get.
//   - missing-payload, too-many-workers, second-answer, false-clone, send-to-self, oversized-message,
//     undecodable-message: The core broke its contract with the driver.
//   - no-progress, blocked-shard, livelock, panic: A stall without an exemption, or a crash.
//
// # Scenarios
//
// Scenarios use production tuning, 4,096 shards, groups of 7 and field links (50 ms round trip, 10 ms
// jitter, 1% loss, 20 Mbit/s). They print latency percentiles, messages per job, bytes per device by
// message type, repair times, blocked shards and evictions of healthy devices, and end with the same
// verification as a random run.
//
//   - headline: 1 to 16 KB jobs from Zipf-distributed submitters under field churn.
//   - fault-free: The same without churn, after 10 idle seconds; judges P5.
//   - sites: Four sites; counts the executions at the submitter's site.
//   - discovery-storm: Half of the devices join while rivals submit the same IDs through old and new
//     ones.
//   - join-storm: The same under the headline load, without rivals; prints the phases of the slowest jobs.
//   - stalled-worker: The node, the executor or both pause, and wake before, during or after the
//     takeover.
//   - retry-storm: 0.5, 1, 5 and 0.5 times the workers' capacity; a refused client retries at once, up
//     to four times.
//   - compute: The headline load with runs of 20 to 200 ms and one worker per device.
//   - cold-join, new-program: A program that compiles for 2 s: half of the devices join without it, or
//     one device gets it and then a burst of its jobs.
//   - shared-cores, unequal-workers: Five times the capacity from clients that disconnect after 4 s.
//     The workers share cores, or some are slow or absent. Prints the figures of T7.
//   - unequal-processors: A closed loop saturates all processors, of which one is three times slower;
//     prints the least served device's rate.
//   - burst: A program that has been quick gets ten minutes of work for every worker within a second.
//   - saturation: All devices share one deep message queue, and five times its capacity is offered.
//   - failover, site-failover: The leader and then a poller die under the headline load; with sites, a
//     whole site follows. Prints the p99 of each second.
//   - backhaul: Eight sites, each behind one tail-drop queue of 100 ms (--backhaul, 10 Mbit/s):
//     forming, 42 jobs/s, a burst, and 42 again. Prints goodput, refusals and backhaul bytes by message
//     type.
//   - single-contact: The same sites start one after another, all with the founder as their only
//     contact.
//   - camps, routed-camps, chain: The headline load on such topologies; then the busiest relay dies, and a
//     site gets a new public address. Prints the bytes through third sites, and fails on a healthy eviction.
//   - site-cut: One site is cut off, then three; prints blocked shards and latency.
//   - cut: 40% of the devices are cut off under the headline load; prints the latency of the others.
//   - scale: What a device, the leader and a backhaul carry in an ordinary hour.
//   - region, routed-region: 100 labelled sites of 5 to 1,000 devices, 80% of them attached, with uplinks of 0.5
//     to 50 Mbit/s in proportion to their size. A tenth are behind satellites. Both run a day, a burst, a night
//     and a morning. The first adds NAT and a cold start.
//   - region-faults: In the routed region the leader, a poller and a large site die, and 40% are cut off.
//   - history-repair: Prints the repair traffic of a full history.
//   - churn: Field churn with only new devices; fails if a shard stays blocked; rereads the oldest
//     5,000 outcomes.
//   - endurance: Devices are replaced as fast as repair allows; fails if the protocol state of those
//     that stay grows, on disk or in memory.
//   - partitions: 70/30, 60/40, 50/50, one-way (in each direction) and flapping cuts under churn.
//   - mid-step-crashes: Submitters die after "saved", workers before the announcement, and round
//     leaders and view proposers mid-round.
//   - restarts: Same, old, empty and cloned disks, total power loss, and a shutdown one by one.
//   - several-images: Two to six members of a group restart from images before their eviction; catches
//     C3-restarted-awaits-present.
//   - restarted-backups: A group's recognized backups restart again while its only current member is
//     off; catches C3-restore-is-remembered.
//   - lost-marks: All devices that know a mark restart with stores of format 2, which lack it; catches
//     V5-lost-marks-mark-all.
//   - restored-witnesses: The witnesses of a mark return with old disks, beside a running mesh or in a
//     mass restart; catches B5-running-mesh-counts-no-disk, B5-restarted-needs-extra-witness and
//     B5-copy-is-no-witness.
//   - single-witness: A mark reaches one witness, which then stops; catches B5-mark-needs-witnesses.
//   - departed-witness: The only witness of a mark leaves in the next view; catches
//     V3-closing-checks-previous-view.
//   - sealed-witnesses: A mark is requested after the view that ends its interval is decided; catches
//     B5-seal-stops-witnesses.
//   - stale-poller: A suspended poller resumes with a quorum of a much smaller view; catches
//     B3-second-seal-stops-polls.
//   - sampled-sites: Sites that count by samples are each cut in two; catches B3-site-sample-needs-margin.
//   - late-acceptance: A member accepts a write after a marked member has copied its shard; catches
//     J4-witness-follows-acceptances.
//   - poll-after-recovery: A suspended proposer resumes and writes to an abandoned group; catches
//     B3-poll-follows-recovery.
//   - crossed-moves: Two histories outrank each other in turn, and their snapshots arrive late; catches
//     V7-record-needs-fixed-rank.
//   - names: The headline load without, and then with, a publication and ten lookups each second.
//   - forked-names, undecided-name: Two histories write the catalog and merge; they catch the N3 rules.
//   - polled-name: A device that lacks the view of a publication polls for the catalog; catches the N2-poll rules.
//   - late-return: A severe recovery gives up a shard, half of its jobs commit again, and a forgotten
//     holder returns; catches C7-recovery-verifies-records.
//   - restored-snapshots: Images of the last view run while the originals are off, which then return
//     with later jobs; catches C7-branch-verifies-records.
//
// churn and history-repair use all cores, and every other run uses one.
package sim
