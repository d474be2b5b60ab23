/*
 * One write to a group of 3 in an interval of the epochs 0 to LAST_EPOCH, for marks.pml and witnesses.pml.
 * Neither has a barrier or a poll, so COVERED_WRITE holds without them.
 */

#define COVERED_WRITE 1 /* A device that covers every epoch of the interval holds the write, if that is ever confirmed. */

#include "common.pml"

#define NEVER 7

byte latestEpoch;
byte acceptedIn[3] = NEVER; /* by member: its installed epoch when it accepted the write */
byte marked[3];             /* by epoch: the members that C1 excludes */
bool isConfirmed;

#define acceptedUpTo(epoch) ((acceptedIn[0] <= (epoch)) | (acceptedIn[1] <= (epoch)) << 1 | (acceptedIn[2] <= (epoch)) << 2)

/* Every way to cover the epoch yields the write: from any unmarked member (C1, C2), and from any majority (C3). */
#define yieldsWrite(epoch) (epoch <= LAST_EPOCH && (acceptedUpTo(epoch) | marked[epoch]) == 7 && countOf(acceptedUpTo(epoch)) >= 2)

#ifdef WITHOUT_ACCEPT_INTERVAL
#define isAcceptable(epoch) true
#else
#define isAcceptable(epoch) (epoch <= LAST_EPOCH)
#endif

/* A device may cover each epoch from another source, so one epoch must yield the write by itself. */
inline checkCoverage() {
	d_step { isConfirmed && latestEpoch > LAST_EPOCH -> checkProperty(COVERED_WRITE, yieldsWrite(0) || yieldsWrite(1) || yieldsWrite(2)) }
}
