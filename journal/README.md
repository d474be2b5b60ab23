# Journal

One file for each design decision: the problem, every option that was tried with its numbers, the wrong guesses, and the choice. An entry describes the code of its time, and many of its timings come from loaded machines. [docs/](../docs/) describes the present, and [performance.md](../docs/performance.md) has the current figures. Names such as T1 refer to its targets, P1 to the [promises](../docs/guarantees.md), and V1 or C3 to the [protocol's rules](../docs/protocol.md).

## Method and structure

- [The baseline](baseline.md)
- [The shape of the protocol core](core-structure.md)
- [The node's event loop](event-loop.md)
- [Code review of the protocol and the node](code-review.md)
- [What to compare Ceres with](peer-comparison.md)

## Latency of a job

- [The three faster paths](faster-paths.md)
- [Barrier rounds and stragglers](barrier-rounds.md)
- [Sampled polls and marks that need no leader](sampled-polls.md)
- [Polls and marks by site](site-polls.md)
- [Safety review of polls and marks](polls-and-marks-review.md)
- [Lease length, and racing proposers](leases.md)
- [Latency on real machines](real-machine-latency.md)
- [Sites](sites.md)
- [Long runs, new programs and large outputs](real-programs.md)

## Throughput and traffic

- [The saturated rate of a small mesh](throughput.md)
- [Scale-out on separate machines](scale-out.md)
- [CPU time per job in a large, sparse mesh](cpu-per-job.md)
- [Datagrams of an ordinary hour](control-traffic.md)

## Overload and stalls

- [One admission policy, and which of its limits are needed](admission-policy.md)
- [Admission by deadline, and fair shares](deadline-admission.md)
- [Overload of the quorum traffic](overload.md)
- [Congestion control on shared backhauls](congestion-control.md)
- [Leases that end when the job makes no progress](stalled-leases.md)
- [Rare stalls of saved jobs](rare-stalls.md)
- [Late commits of large outputs](late-commits.md)

## Membership

- [Whose majority](majority.md)
- [Large view changes](large-view-changes.md)
- [Joining through one peer](bounded-joining.md)
- [State after millions of joins](bounded-state.md)
- [Which devices hold shards](shard-holders.md)
- [Stable devices and sites in placement](stable-devices.md)

## Repair and storage

- [Time from a kill to full replication](repair-time.md)
- [Runs with history](capacity-runs.md)
- [Syncing a shard with history](history-sync.md)
- [Memory that grew with history](history-memory.md)
- [Catch-up after a mass restart](mass-restart.md)
- [Copying records ahead of their blobs](blob-restore.md)
- [Computing a lost output again](lost-outputs.md)
- [The store: group commit and damage detection on pebble](store.md)
- [Repair on full disks](full-disks.md)

## Recovery, old disks and forks

- [Recovery and revocation](recovery.md)
- [Defaults that only had a warning](release-defaults.md)
- [Committed records after a recovery](records-after-recovery.md)
- [Which device a data directory is](device-identity-on-disk.md)
- [Restored disks, clones and forks](one-history.md)
- [Merging two histories](merging-forks.md)
- [Originals that return to their images](restored-snapshots.md)

## Network

- [Why the transport is neither QUIC nor Noise](transport-choice.md)
- [Sessions without a handshake](transport-sessions.md)
- [Fragment loss](transport-fragments.md)
- [The cost of a datagram](transport-system-calls.md)
- [An extensible and shorter wire format](wire-format.md)
- [Discovery on a crowded link](discovery.md)
- [Addresses and paths from evidence](network-evidence.md)
- [Congestion control for large payloads](bulk-congestion-control.md)
- [Forwarding payloads along a chain](payload-chain.md)
- [One copy of a new program per backhaul](program-relay.md)
- [Scheduling large jobs](large-jobs.md)
- [Photos on shared backhauls](photos-on-backhauls.md)

## Sandbox and hosts

- [Telling the job's failure from the device's](sandbox-outcomes.md)
- [An outcome that does not depend on the device](device-independent-outcomes.md)
- [The cost of one job in the sandbox](sandbox-overhead.md)
- [One memory budget for a node and its executors](memory-budget.md)
- [Confining executors, and Android](executor-confinement.md)
- [Unusual hosts and slow clients](unusual-hosts.md)

## Interfaces

- [HTTP API, outbox and sign-in](http-api.md)
- [Keeping the token from the next owner of the port](api-token-proof.md)
- [The Python package](python-client.md)
- [Listing the whole mesh](listing.md)
- [Export without a majority](export.md)
- [Arguments, shared files and origins](job-parameters.md)
- [A day's work on the web page](web-page.md)

## Sheets and built-in programs

- [Counting each sheet once](counting-once.md)
- [The right total or an error](tally-parsing.md)
- [Making `route` safe on real maps](route-safety.md)
- [Photo triage](triage.md)
- [Fitting the example programs into a job](example-programs.md)

## Verification

- [Checking the promises from client histories](history-checker.md)
- [A formal model small enough to search exhaustively](formal-model.md)
- [What the simulator found](simulator-findings.md)
- [Checks that can fail](simulator-exemptions.md)
- [Flipped bits in the simulator](simulated-damage.md)
- [Six simulated hours of 4,000 devices](parallel-simulation.md)
- [Measurements for 0.2.0](release-measurements.md)
