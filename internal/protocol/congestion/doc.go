// Package congestion keeps the load of the whole mesh within what its network carries.
//
// Thousands of devices may share one bottleneck, and each may start far less than one job
// per round trip. One device then has too few samples to tell congestion from chance, and
// no window small enough. So devices report their loss and delay to the leader, which sets
// one rate limit per device and distributes it with its rounds. Nothing here affects safety.
//
// # What counts as congestion
//
// Radios, distance, slow disks and stalled devices cause loss and delay at any load. The leader
// therefore keeps a baseline: the load, loss and delay of a few seconds ago, when all jobs were served.
// A limit needs 250 ms more delay than that (500 ms while the jobs are still served), 40 ms with some
// loss or a burst on backhauls, or 5% more loss, and also one of these:
//
//   - The queue is deep: Round trips are over 500 ms longer than with empty queues.
//   - The load has risen: It exceeds the baseline's, and a queue shows. Without a queue, or in a
//     leader's first 6 s of traffic, over 40% of the round trips are lost.
//   - The capacity has fallen: A queue of 40 ms shows with 20% more loss.
//   - Work accumulates: For every five requests, one quorum operation is overdue, at 1.5 s plus six
//     round trips.
//
// Poor links alone refuse nothing. Links that get much worse at once, or just as the load rises, can
// start a limit. If the same loss or delay remains at under half the load, the leader takes it as the
// baseline, up to a loss of 40%, and ends that limit. Takeovers and renewals count as load, and a delay
// that still grows is never taken. This refuses some jobs for 5 to 15 s. If the cuts have shortened the
// delay, the limit stays while the offered load exceeds the capacity.
//
// No limit starts within 1.5 s after the eviction of a sixteenth of the members, whose catch-ups all begin at once.
//
// A leader whose timer fires late averages its rates over twice that stall, and asks for fewer reports.
//
// # A device's own limit
//
// Each device also limits its own jobs, reads and takeovers for 30 s after any of these: a severe
// overload; a barrier that waits 3 s plus 12 round trips, or half that under a limit; round trips that
// queue for 250 ms while the load is suspected.
//
// A device stops sending second copies by itself once its round trips have doubled and grown by 50 ms.
// After a change of route it resumes within about a minute.
//
// # Remote sites
//
// Three members of each site compare its link with the other sites' once a minute, and set Member.IsRemote;
// remoteness.go has the thresholds. A remote member sends the leader no reports.
//
// # Under a limit
//
//   - No datagram is sent twice to save time.
//   - The first Prepare goes to five members of seven, unless loss is high. Barrier messages are sent
//     once, and results through one receiver per subtree.
//   - Leases and the wait for stragglers are at least twice as long. A holder of a Done asks twice for
//     the commit, instead of once, before it takes over.
//   - Repair has one page in flight instead of three. It always paces its handover queries by their
//     replies.
//   - A view admits at most 32 devices. Below 0.25 jobs a second per device, listings pause.
//   - In a severe overload all retransmission timeouts grow up to eightfold, and a job whose Prepare
//     times out before it has written anything is refused.
package congestion
