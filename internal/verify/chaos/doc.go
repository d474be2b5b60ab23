// Package chaos runs named fault scenarios on a local mesh of real processes under
// load, and checks the promises against everything that the clients saw.
//
// "ceres help chaos" lists the scenarios. Each needs at least 5 nodes.
//
// A second has normal latency unless more than 10% of its jobs, and at least 3, take longer than both
// 50 ms and 1.5 times the p99 before the fault.
//
// Details that the list omits, where D is the scenario's duration:
//
//   - retry-storm offers 2,000 jobs/s from clients that time out after 100 ms, and then five times the
//     measured capacity.
//   - backhaul joins the sites through one contact, in a new network namespace. Its clients repeat a
//     refusal three times through other nodes, and 30% read their outcome again.
//   - flood fails if the other devices' jobs starve. It is meaningful with a core per worker.
//   - The partitions have long jobs running on the minority side. partition-flapping cuts for 0.5 to 6
//     s, every 0.5 to 3 s.
//   - submitter-death sends no request for the dead submitter's jobs until no record is pending.
//   - worker-death spreads 64 jobs over the phases of a commit.
//   - leader-death kills the successor 0 to 5 s after the leader.
//   - disk-faults restarts 10% of the nodes.
package chaos
