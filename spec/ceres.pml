/*
 * One job in one shard: the job register (J1-J4, J7), the barrier with seal and marks (B1, V3) and
 * catch-up (C1-C3) across view changes, with faster paths 1 and 2. docs/protocol/ states the
 * rules; README.md in this directory states the abstractions and the bounds.
 *
 * Each step is one device handling one request. Any enabled step may be taken next or never, which
 * covers message delay, loss and reordering, partitions, pauses and crashes.
 *
 * Parameters:
 *   VIEWS, EPOCHS  the sequence of views, each a bit set of devices 0-4, and its length (1 to 3)
 *   ABSENT         the absent members of the first view (V6); none by default
 *   WRITERS        number of ballots; each submits its own spec and computes its own outcome
 *   READERS        number of reads
 *   STEPWISE       seals, marks and the parts of a transfer are separate steps, not merged ones
 *   DONE_ONLY      ballots write no Saved record
 *   INPUTS         records track whether they hold the job's input
 *   PROPERTIES     the properties that are asserted; all by default
 *   WITHOUT_*      removes one rule; see check.sh
 */

#define ONE_OUTCOME    1 /* P2: all confirmed Done writes carry the same outcome. */
#define ONE_SPEC       2 /* P3: all confirmed writes carry the same spec. */
#define FRESH_READ     4 /* P1, P2: a read sees each phase that was confirmed before it started. */
#define NO_STALE_GROUP 8 /* P4: a ballot started after its interval has ended confirms nothing. */
#define INPUT_KEPT    16 /* P4: every ballot above a confirmed Saved obtains the input. Needs INPUTS. */

/* Values of REACH. */
#define FULL_BARRIER  1
#define EARLY_BARRIER 2
#define NO_BARRIER    3
#define C2_COVERAGE   4
#define C3_COVERAGE   5

#include "common.pml"

#define DEVICES    5
#define GROUP_SIZE 3

#define epochsBefore(epoch) (bitOf(epoch) - 1)

/* Options of a selection or a loop: one for each epoch. */
#define forAnyEpoch(step)             :: step(0) :: step(1) :: step(2)
#define forAnyEpochWith(step, value)  :: step(0, value) :: step(1, value) :: step(2, value)

/* A record is stored as its version, ordered by (epoch, writer, phase); 0 means no record. */
#define SAVED 0
#define DONE  1
#ifdef WITHOUT_BALLOT_EPOCH
#define ballotOf(epoch, writer) ((writer) + 1)
#else
#define ballotOf(epoch, writer) ((epoch) * WRITERS + (writer) + 1)
#endif
#define versionOf(ballot, phase) (2 * (ballot) + (phase))
#define writerOf(version)        (((version) / 2 - 1) % WRITERS)
#define phaseOf(version)         ((version) % 2)

#ifndef ABSENT
#define ABSENT 0
#endif
#define presentMembers(e) ((e) == 0 -> view[e] & ~ABSENT : view[e])

/* Constant after init. */
byte view[EPOCHS] = { VIEWS };
byte group[EPOCHS];
byte intervalStart[EPOCHS];

/* View agreement (V1) is a single decision, taken once a majority has sealed. */
byte decidedEpoch;
byte sealed[EPOCHS];       /* Devices that have sealed the epoch. */
byte closingMarks[EPOCHS];

typedef Device {
	byte epoch;             /* Installed view. */
	byte promise;
	byte record;
	bool hasInput;
	byte coverage;          /* Set of closed epochs. */
	byte marks;             /* Devices marked at this one in decidedEpoch. */
	byte c3Sources[EPOCHS]  /* Devices merged from after they closed the epoch. */
};
Device device[DEVICES];

/* The value of each writer's records. It is fixed when the lease is granted (J2). */
byte specOf[WRITERS];
byte outcomeOf[WRITERS];

/* What clients have been told. Only the properties read these. */
byte confirmedSpec;
byte confirmedOutcome;
byte savedBallot; /* The lowest with a confirmed Saved, if INPUTS is defined. */

/* Scratch variables that are dead at the end of each deterministic step. */
hidden byte deviceIndex, epochIndex;

#define isSameInterval(left, right) (intervalStart[left] == intervalStart[right])
#define isInAnyGroup(d)     contains(group[0] | group[EPOCHS / 2] | group[EPOCHS - 1], d)
#define isInInterval(d, e)  (contains(group[e], d) && device[d].epoch >= (e) && isSameInterval(device[d].epoch, e))
#define uncoveredBy(d, end) (epochsBefore(end) & ~device[d].coverage)
#define isVoter(d)          (uncoveredBy(d, intervalStart[device[d].epoch]) == 0)

#include "views.pml"
#include "register.pml"
#include "catchup.pml"

init {
	byte count;
	atomic {
		/* The rendezvous rank of a device is its index. */
		d_step {
			for (epochIndex : 0 .. EPOCHS - 1) {
				for (deviceIndex : 0 .. DEVICES - 1) {
					if
					:: countOf(group[epochIndex]) < GROUP_SIZE ->
						group[epochIndex] = group[epochIndex] | (presentMembers(epochIndex) & bitOf(deviceIndex))
					:: else
					fi
				}
				intervalStart[epochIndex] = (epochIndex > 0 && group[epochIndex] == group[epochIndex - 1] ->
					intervalStart[epochIndex - 1] : epochIndex)
			}
			skip
		}
		run changeViews();
		run catchUp();
		for (count : 1 .. WRITERS) {
			run writeJob(count - 1)
		}
#if READERS > 0
		for (count : 1 .. READERS) {
			run readJob()
		}
#endif
	}
}
