// Package scheduler takes clients' requests, admits jobs, chooses where they run, and recovers those
// that nobody drives. It reports only what package register has proven. Its own safety rules are J6
// (an outcome belongs to one spec), O2 and O3 (which failures are outcomes). docs/protocol.md defines
// the rules, and docs/guarantees.md the promises such as P4.
//
// For each job ID a device has at most one waiterSet, which holds the waiting clients, and at
// most one task, which drives the job to its commit.
//
// # Normal path
//
// A job passes through these files in order. One that runs on its submitter skips steps 4 and 5.
//
//	 1  request.go        Submit             answers at once, or adds a client (waiters.go)
//	 2  admission.go      admitJob           names the limit that refuses the job, if any
//	 3  assignment.go     assignWorker       chooses this device or another worker
//	 4  dispatch.go       dispatchTo         sends the job, and polls its worker
//	 5  remote_worker.go  handleDispatch     accepts or declines it there
//	 6  window.go         proposeOrPostpone  waits for room on the uplink
//	 7  lease.go          propose, OnLease   takes the lease
//	 8  queue.go          findSlot           fetches the blobs, and queues the job
//	 9  run.go            startRuns          runs it
//	10  commit.go         commitOutcome      writes the outcome; OnCommitted answers the clients
//
// Beside steps 8 and 9, save.go writes Saved once permit.go allows it.
//
// A job goes back only if an attempt fails or a better worker appears: to step 3 after a decline or a
// foreign lease, and to step 4 from a long queue. progress.go ends stalled attempts, handoff.go passes on
// starved runs, failures.go classifies failed runs, and takeover.go starts at step 7 when a lease has lapsed.
//
// The other files hold the estimates that the steps read:
//
//	executor.go, run_time.go, contention.go   this device's queue, run times and cores
//	workers.go, speed.go, programs.go         other workers' load, speed and compiled programs
//	deadline.go, share.go, concurrency.go     the limits of admission
//	upload.go                                 the uplink, for large inputs and outputs
//
// # States
//
// A task's state has four parts. script_test.go shows them for each step of the usual cases.
//
//	role    submitter, remoteWorker or takeover; a remoteWorker may become a submitter
//	phase   waiting, proposing or dispatched, in any order; then ended
//	slot    none -> reserved -> queued -> running -> none; a job that has not started may go back
//	permit  none -> postponed -> deferred -> held -> none; postponed and deferred may be skipped or canceled
//
// # Invariants
//
// The simulator checks these with CheckAccounting:
//
//   - A task is in Scheduler.tasks until it has ended, and keeps a running slot until its run returns.
//   - It has a proposal exactly while proposing, and a dispatch exactly while dispatched.
//   - A slot is queued only while proposing. It is reserved only then, or while the task waits for its window.
//   - A save is postponed or deferred only while proposing. A deferred task with a slot is queued for the next permit.
//   - A remoteWorker has an origin.
//   - The totals of permits, slots, backlog and windows equal the sums over the tasks.
//
// A run starts only under a lease (J1). Only a job that is neither saved nor started is dropped.
package scheduler
