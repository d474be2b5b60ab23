// Package bench measures a mesh under load and checks every answer.
//
// docs/testing.md describes the load.
//
// --program tally sends sheets of --input-size, at most 63 KiB, with one row per site and item, so each
// output is as large as its input. It runs a copy of tally with another digest, which no day's sum
// counts. Each node has its own compilation cache and needs about 3 s of CPU time to compile it: 20
// nodes on 4 cores settle after 30 s.
//
// --program mixed sends equal shares of such sheets to tally, and of road networks to route; the driver
// computes both outputs. Its photos go to triage: eight JPEG files of 12 megapixels in the range of
// --photo-size, with a new EXIF position for each job. Their expected scores come from one run of triage in
// the driver. Every node compiles the built-in programs 30 s after its start, as a real device does, but
// the initial nodes share one cache that is filled first. Only a mesh that the command has not created
// gets copies of tally and route, whose jobs need no lookup of answers or closures.
//
// # Fields of the JSON report
//
//   - jobs_per_s: Outcomes received per second of the measurement.
//   - jobs, p50_ms, p90_ms, p99_ms, p999_ms, max_ms: Jobs sent during the measurement, and their time
//     to the outcome.
//   - phases, slowest_phases: Mean milliseconds in each phase of a job, for all jobs and for the
//     slowest 1%.
//   - profile: Where the time goes; see [Profile]. Its phases add "client", the time that no node has
//     reported, and "failover", which is that time for a job that another node has answered.
//   - missed: refused + timed_out + not_sent.
//   - attached: With --attached-share: the latency and misses of the jobs sent to attached devices.
//   - miss_examples: The first node, the times and the last error of up to 20 jobs without an outcome.
//   - violations, verdict: Broken promises and invalid answers in the whole run; the checker's report.
//   - executions_per_job: Sandbox runs per saved job, killed nodes included.
//   - cpu_ms_per_job: Nodes and executors; executor_cpu_ms_per_job is a part of it, and
//     driver_cpu_ms_per_job is not.
//   - datagrams_per_job, counters_per_job: The nodes' ceres_*_total counters per job, background
//     traffic included.
//   - mean_node_rss_mib, max_node_rss_mib, mean_executor_rss_mib: Resident memory at the end of the
//     load, shared pages included.
//   - peak_node_rss_mib: The most that any node process held.
//   - photos: Percentiles and misses of the photos, until saved and until their outcome.
//   - backlog: Uncommitted records in the mesh, every 2 minutes.
//   - all_ready_s: From the creation of the mesh until every node is ready.
//   - burst: With --burst-rate: the rates offered and committed in the burst, the share that missed
//     after over 1 s, and the latency before it, in it and from 5 s after it.
//   - fault: With --fault: the number of victims and, for jobs sent to the other nodes, the misses and
//     the p99 of each second.
//   - backhaul: With --backhaul: the mean Mbit/s of a site's queue, and the share of datagrams that it
//     dropped.
//   - same_site_share: With --sites: the share of jobs that ran at the submitter's site.
//   - timeline: Per second: percentiles and misses of the jobs sent, and the outcomes received.
package bench
