/*
 * Opening marks (B4), and the writes that they confirm in the interval (J4) and after its end (J6).
 *
 * Parameters: LAST_EPOCH is at most 2. WITHOUT_* removes one clause; see check.sh.
 */

#define MARKED_WRITE   1
#define OUTDATED_WRITE 2

#include "interval.pml"

byte opening[4]; /* by epoch: the members with an opening mark */
byte proposerEpoch;

#define acceptors acceptedUpTo(NEVER - 1)

#ifdef WITHOUT_ACCEPTANCE_ORDER
#define isMarkLateEnough true
#else
#define isMarkLateEnough (acceptors == acceptedUpTo(proposerEpoch))
#endif

#ifdef WITHOUT_ONE_EPOCH
#define currentMarks (opening[0] | opening[proposerEpoch])
#else
#define currentMarks opening[proposerEpoch]
#endif

#if defined(WITHOUT_LAST_EPOCH)
#define lastMarks opening[LAST_EPOCH + 1]
#elif defined(WITHOUT_ALL_UNMARKED)
#define lastMarks 7
#else
#define lastMarks opening[LAST_EPOCH]
#endif

/* J3, at a member that may lag. */
inline acceptWrite(epoch, member) {
	d_step { acceptedIn[member] == NEVER && epoch <= latestEpoch && isAcceptable(epoch) -> acceptedIn[member] = epoch }
}

#define acceptInAnyEpoch(member) :: acceptWrite(0, member) :: acceptWrite(1, member) :: acceptWrite(2, member) :: acceptWrite(3, member)

inline drawOpeningMarks() {
	select(members : 0 .. 7);
	opening[latestEpoch] = members;
	members = 0
}

init {
	byte members;

	atomic { drawOpeningMarks() }
	do
	acceptInAnyEpoch(0)
	acceptInAnyEpoch(1)
	acceptInAnyEpoch(2)
	:: atomic {
		latestEpoch <= LAST_EPOCH ->
#ifndef WITHOUT_C1_OPENING_MARK
		marked[latestEpoch] = opening[latestEpoch];
#endif
		latestEpoch++;
		drawOpeningMarks()
	}
	:: d_step { proposerEpoch < latestEpoch -> proposerEpoch++ }
	:: d_step {
		proposerEpoch <= LAST_EPOCH && countOf(acceptors) == 2 && (acceptors | currentMarks) == 7 && isMarkLateEnough ->
		isConfirmed = true;
		reachStep(MARKED_WRITE)
	}
	:: d_step {
		proposerEpoch > LAST_EPOCH && countOf(acceptors) >= 2 && (acceptors | lastMarks) == 7 ->
		isConfirmed = true;
		reachStep(OUTDATED_WRITE)
	}
	:: checkCoverage()
	od
}
