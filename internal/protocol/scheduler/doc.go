// Package scheduler takes clients' requests, admits jobs, chooses where they run, and recovers those
// that nobody drives. It reports only what package register has proven. Its own safety rules are J6
// (an outcome belongs to one spec), O2 and O3 (which failures are outcomes), O5 (which workers are faulty)
// and O6 (verification). docs/protocol/ defines the rules, and docs/guarantees.md the promises such as P4.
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
// pause.go starts a pausing device's saved jobs, and announces the pause.
//
// In place of step 9, loan.go runs a job on one of the attached devices of attached_workers.go (O8).
//
// Runs without a lease are reruns, which rerun.go requests and rerun_worker.go serves:
//
//	spot_check.go, verification.go   repeat a run after or before its commit, through comparison.go (O4, O6)
//	faulty.go                        lists the workers that a comparison refutes (O5)
//	lost_output.go                   restores the output of a resubmitted job (O7)
//
// The other files hold the estimates that the steps read:
//
//	executor.go, run_time.go, contention.go   this device's queue, run times and cores
//	workers.go, speed.go, programs.go         other workers' load, speed and compiled programs
//	deadline.go, share.go, concurrency.go     the limits of admission
//	uplink.go                                 the estimate of the uplink
//	upload.go, small_uploads.go               its users, with an upload_queue.go for each size of payloads
//	dispatch_budget.go                        the share of the uplink that wasted dispatches may use
//	dispatch_timeout.go                       the time that dispatched inputs queue on the uplink
//	capacity.go                               the workers and links that saved jobs can rely on
//	backhaul.go                               the backhauls, for large inputs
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
//   - A remoteWorker has an origin. A lent job has a proposal, no slot and no pending save.
//   - The totals of permits, slots, backlog and windows equal the sums over the tasks and reruns.
//
// A task's run starts only under a lease (J1). Only a job that is neither saved nor started is dropped.
//
// # Progress
//
// These choices affect only speed.
//
// Workers: A job runs on the submitter unless another device is expected to start it clearly sooner,
// judged by measured round trip, reported queue, the outputs that wait for each uplink, and the time to
// compile the program. Each report lists the last 8 programs above 100 KB that its worker has compiled
// or run. Each device tracks its 48 best candidates and tries random ones when those are full. A worker
// returns a job whose group does not answer it, normally after a second. While a fast worker accepts
// jobs, a slow one runs only its own, one for every 25 short jobs of that program in a row, and hands a
// run over after 5 s.
//
// Stalls: A holder releases its lease when no majority has answered it for a lease plus 6 s, when a
// write is unconfirmed after that time plus its transfer, or when it cannot fetch the input. An output
// may take its group's share of 256 kbit/s while a majority is fetching it, counted from the confirmation
// of the holder's earlier outputs. That of a saved job gets 25 s, unless it advances fast enough to reach
// another member 55 s after the save. The holder then leaves the job to other workers for 8 to 24 s. A
// saved job that has waited 15 s for its input moves to a group member, and one that has found no
// worker to another holder. Jobs that wait behind runs of 12 s move too. After two lapsed leases, a job
// runs only on a device that has been a member for 10 s. A process that the view does not list gets no
// lease.
//
// Takeover: When a lease lapses, the holders of the record that are not catching up drive the job in
// group order, 100 ms apart. A holder of a Done first asks one other member for a lost Confirm. Each
// further attempt of a holder adds a random delay, of up to half a lease, and each stalled one a lease,
// up to 9 s.
//
// Overload: The submitting device refuses a job before any quorum traffic if its own jobs queue for
// more than 8 s (while other workers are busy too: 1.5 s, or six run times if that is more and they are
// not overloaded), or if the network is congested. The answer names the limit. Requests for one ID
// share one task and one read. A worker divides its time equally between its own jobs and others',
// takes others' only while its queue is under 2 s, and saves only four ahead.
//
// Bursts: A device leases new small jobs while their unsent messages total less than 256 KiB of its
// uplink, or they are fewer than 8 per worker. Dispatched jobs have a second such window. The rest wait
// without a lease for as long as they would wait unsaved, or move to other workers. Below a round trip
// of 2 ms each window holds 256 jobs.
//
// Deadlines: For 2 s after it has refused a job for lack of workers, a device is overloaded. It then
// refuses or drops unsaved jobs that would outlast their client's wait, and pauses a worker whose runs
// are late because they share cores. A small job is saved only when that wait is about to end, or after
// 4 s. Until then it reads as not found and, unless it has started, is dropped if its client
// disconnects.
//
// Fairness: An overloaded worker takes jobs only from devices whose clients have had less worker time
// than its own, and keeps the end of its queue for them. A device that falls behind handles replies and
// heartbeats before its groups' requests and, in a view of up to 16 devices, other members' barrier
// rounds.
package scheduler
