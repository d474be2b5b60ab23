# Rare stalls of random seeds

A search of 10,000 seeds at 5c05d3bf had six `no-progress` failures, where 20,000 seeds at c613940 had none. The guess was a regression in placement, elections or the scheduler. No trace showed one: the faulty rules below are all in c613940. Whether a later change made them easier to reach was not measured.

| Search | Seeds | Failures |
| --- | --- | --- |
| 5c05d3bf, from 7900000 | 10,000 | 3 clones, 1 lost output, 2 late endless jobs |
| fde73686, from 7900000 | 10,000 | 1 clone, 1 `majority-evicted` |
| With the first three fixes, from 8100000 | 20,000 | 1 verification, 1 takeover by a weak core (already a known issue) |
| With all four, from 8200000 | 15,000 | 2 of the checker, 1 late endless job |
| With the corrected check, from 8300000 | 10,000 | 1 clone with dormant routers |

## A clone was never detected

Seeds 7900800, 7901922 and 7905992. The clone and its original had no direct path, so only their routers could notice each other, by overtaking each other's advertisements 20 times with gaps of at most 5 s. Here both were neighbors of one device, which has one link for each ID and sends to the address that it heard last. An advertisement then crossed only with a keepalive or a renewal, up to 10 s apart. The count started again, or reached at most 13 by the end. The clone stayed outside the mesh, and jobs committed meanwhile.

A smaller count with longer gaps was rejected without a trial: a dead process can leave several advertisements behind, and a false detection costs a restarted device its ID. The unlisted process now skips to a sequence number that depends on its incarnation. Only a running process can continue from that. Two such answers, at least 5 s apart, suffice. The 5 s let two processes with a direct path decide by their priorities first, or both could give up the ID.

## A lost output was not computed again

Seed 7908498. The job ran close to the time limit, and all four reruns fell to workers that reached it. The limit of four is meant for other platforms. Such runs no longer count toward it; the lifetime of 2 minutes bounds them.

## A view removed a member of its own quorum

Seed 7901211, against V2. One of two members had restarted so often that its admission was delayed, and it still voted. A newcomer joined in the same view, and the delayed member's entry was removed to keep the view within the field size. It now stays as absent if the removals could leave less than a majority.

## A verification never ended

Seed 8103151. It began while no second fast worker was available, so it admitted slow ones. A fast worker of another architecture then disagreed, which left only interpreters of the first one. They accepted the run, failed inconclusively and declined it. Each acceptance reset the 15 s after which the job moves. A slow worker that declines an accepted verification is no longer asked again, until another device has voted.

## The check of attached devices

Seeds 8205905 and 8207793. An attached device could not read a shard with the exemption `bare-group-majority`. The simulator does not recover a mesh that has no capable worker, and the check allowed only for `shard-blocked`. It now allows for both, as that of the members does.

## Open

Seeds 7904473, 7908231 and 8209765. An endless job takes 10 s, twice that with verification, and 25 s on a small core. Two or three of its workers were paused or stopped in turn while a majority stayed stable, and each successor started anew after waiting in a queue. P4 has no exception for that. Running a late job on several workers at once would help, but J1 allows one lease holder. That was not tried.

Seed 8306067, at fde73686 too. A clone and its original in one site reached both other members, but not each other. No member was closed, so all routers stayed dormant and published no advertisement. The unlisted process never joined, while the mesh worked. It could activate its router once its probes of the listed address go unanswered, but so would every device that has moved. That was not tried.
