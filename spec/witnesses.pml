/*
 * A witnessed mark (B5) that is requested in epoch 0 on member 2, which misses a write (J4). It has 4 witnesses,
 * one of them spare. A view may be decided with the acceptances of any subset of them, since the mesh is larger.
 *
 * Parameters:
 *   LAST_EPOCH    0 to 2
 *   RESTARTS      the witnesses that may restart
 *   IMAGES        those that may restart from an unrecognized old disk
 *   COPIES        those that may restart from a known copy
 *   MASS_RESTART  the views need restarted votes (V5)
 *   WITHOUT_*     removes one clause; see check.sh
 */

#define SEALED_WITNESS 1
#define LATE_WITNESS   2
#define EXACT_RESTART  3

#include "interval.pml"

#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef IMAGES
#define IMAGES 0
#endif
#ifndef COPIES
#define COPIES 0
#endif

#define WITNESS_COUNT 4
#define SPARE_COUNT   1
#define forAnyWitness(step) :: step(0) :: step(1) :: step(2) :: step(3)

#ifdef WITHOUT_MARK_QUORUM
#define REQUIRED_REPLIES (WITNESS_COUNT - SPARE_COUNT - 1)
#else
#define REQUIRED_REPLIES (WITNESS_COUNT - SPARE_COUNT)
#endif

#ifdef WITHOUT_ACCEPTANCE_ORDER
#define LAST_ACCEPTANCE_EPOCH LAST_EPOCH
#else
#define LAST_ACCEPTANCE_EPOCH 1
#endif

#if defined(WITHOUT_EXTRA_WITNESS)
#define trustedCount (originalCount + restartedCount)
#elif defined(MASS_RESTART) || defined(WITHOUT_RUNNING_ONLY)
#define trustedCount (originalCount + maxOf(restartedCount, 1) - 1)
#else
#define trustedCount originalCount
#endif

#if defined(WITHOUT_IMPLIED_MARK)
#define isMarkImplied false
#elif defined(WITHOUT_PREVIOUS_VIEW)
#define isMarkImplied (latestEpoch == 0 && trustedCount <= SPARE_COUNT)
#else
#define isMarkImplied (latestEpoch <= 1 && trustedCount <= SPARE_COUNT)
#endif

/* A witness's stage is twice its installed epoch, plus one once it has accepted a successor. */
#if defined(WITHOUT_SEAL)
#define LAST_OPEN_STAGE (2 * minOf(LAST_EPOCH, 1) + 1)
#else
#define LAST_OPEN_STAGE (2 * minOf(LAST_EPOCH, 1))
#endif
#ifdef WITHOUT_INTERVAL_CHECK
#define isOpen(witness) (stages[witness] <= LAST_OPEN_STAGE || stages[witness] == 2)
#else
#define isOpen(witness) (stages[witness] <= LAST_OPEN_STAGE)
#endif

#if defined(WITHOUT_END_REPORT)
#define isMarkReported (latestEpoch == 1)
#elif defined(WITHOUT_CARRIED_MARK)
#define isMarkReported (LAST_EPOCH == 0)
#else
#define isMarkReported (latestEpoch == minOf(LAST_EPOCH, 1))
#endif

byte stages[WITNESS_COUNT];
byte recorded, replied, restarted, copied;
/* The acceptances of the successor of latestEpoch. */
byte voted, originalCount, restartedCount;
bool isMarkCarried;

inline recordMark(witness) {
	d_step {
		!contains(replied | restarted, witness) && isOpen(witness) ->
		recorded = recorded | bitOf(witness);
		replied = replied | bitOf(witness);
		if
		:: stages[witness] == 1 -> reachStep(SEALED_WITNESS)
		:: stages[witness] == 2 -> reachStep(LATE_WITNESS)
		:: else
		fi
	}
}

/* An acceptance that the decider does not get is left out: it only stops a witness. */
inline acceptView(witness) {
	d_step {
		latestEpoch <= LAST_EPOCH && stages[witness] == 2 * latestEpoch && !contains(voted, witness) ->
		stages[witness]++;
		voted = voted | bitOf(witness);
		originalCount = originalCount + !contains(restarted, witness);
		restartedCount = restartedCount + contains(restarted & ~copied, witness);
		isMarkCarried = isMarkCarried || contains(recorded, witness) && isMarkReported
	}
}

inline installView(witness) {
	d_step { latestEpoch > 0 && stages[witness] < 2 -> stages[witness] = 2 }
}

inline restartWitness(witness) {
	d_step {
		contains(RESTARTS & ~restarted, witness) ->
#ifdef WITHOUT_STORED_MARK
		recorded = recorded & ~bitOf(witness);
#endif
		restarted = restarted | bitOf(witness)
	}
}

inline restoreOldDisk(witness) {
	d_step {
		contains(IMAGES | COPIES, witness) ->
#ifndef WITHOUT_COPY_RULE
		copied = copied | COPIES & bitOf(witness);
#endif
		recorded = recorded & ~bitOf(witness);
		restarted = restarted | bitOf(witness)
	}
}

inline decideView() {
	d_step {
		latestEpoch <= LAST_EPOCH ->
		marked[latestEpoch] = (isMarkCarried || isMarkImplied) << 2;
		if
		:: latestEpoch == 1 && originalCount == 0 && !isMarkImplied -> reachStep(EXACT_RESTART)
		:: else
		fi;
		latestEpoch++;
		voted = 0; originalCount = 0; restartedCount = 0; isMarkCarried = false
	}
}

init {
	do
	/* Both accept in the latest epoch, since an earlier acceptance only makes more epochs yield the write. */
	:: d_step { acceptedIn[0] == NEVER && isAcceptable(latestEpoch) -> acceptedIn[0] = latestEpoch; acceptedIn[1] = latestEpoch }
	forAnyWitness(recordMark)
	forAnyWitness(acceptView)
	forAnyWitness(installView)
	forAnyWitness(restartWitness)
	forAnyWitness(restoreOldDisk)
	:: decideView()
	:: d_step { latestEpoch > LAST_EPOCH && acceptedUpTo(LAST_ACCEPTANCE_EPOCH) == 3 && countOf(replied) >= REQUIRED_REPLIES -> isConfirmed = true }
	:: checkCoverage()
	od
}
