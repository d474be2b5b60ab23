/*
 * The end of one epoch: Paxos for the next view (V1), the seal and the closing marks (V3), and the
 * votes of restarted, copied and absent members (V4 to V6).
 *
 * Each vote chooses anew which process of a device casts it: the listed one, a restarted one on the
 * same disk, a detected copy, or an undetected image. The last two remember nothing. That covers any
 * number of restarts and restores at any time, and copies that run beside their originals.
 *
 * Parameters:
 *   DEVICES                 size of the view, 1 to 5
 *   ABSENT, COPIES, IMAGES  bit sets: the absent members, and the devices with a copy or with an image
 *   UPGRADED                bit set: the devices whose listed process wrote store format 2, which may have only a flag for its marks
 *   BALLOTS                 number of ballots, 1 or 2; each composes its own view
 *   MARKS                   number of barriers, 0 to 2; each carries its own mark
 *   RECOVERY                the ballots use the quorum of the mild recovery step
 *   WITHOUT_*               removes one rule; see check.sh
 */

#define ONE_VIEW       1 /* V1: all ballots decide the same view. */
#define COMPLETE_MARKS 2 /* V3: the closing marks hold the mark of each barrier that succeeds. */

#define COPY_VOTE   1
#define ABSENT_VOTE 2
#define EXACT_MARKS 3

#include "common.pml"

#ifndef ABSENT
#define ABSENT 0
#endif
#ifndef COPIES
#define COPIES 0
#endif
#ifndef UPGRADED
#define UPGRADED 0
#endif
#ifndef IMAGES
#define IMAGES 0
#endif

#define VIEW      (bitOf(DEVICES) - 1)
#define MAJORITY  (DEVICES / 2 + 1)
#define ALL_MARKS (bitOf(MARKS) - 1)

/* V5: the fields of quorumRule in internal/protocol/membership. */
#if defined(RECOVERY) || defined(WITHOUT_EXTRA_VOTE)
#define WITH_RESTARTED MAJORITY
#else
#define WITH_RESTARTED minOf(DEVICES, MAJORITY + 1)
#endif

#if defined(RECOVERY) || defined(WITHOUT_COPY_RULE)
#define NON_COPIES 0
#elif defined(WITHOUT_COPY_INTERSECTION)
#define NON_COPIES (DEVICES - MAJORITY)
#else
#define NON_COPIES (DEVICES - MAJORITY + 1)
#endif

#ifdef WITHOUT_EXTRA_MARKS_VOTE
#define WITH_MARKS MAJORITY
#else
#define WITH_MARKS WITH_RESTARTED
#endif

#define isListedMajority (countOf(voters) - restartedCount >= MAJORITY)
#define isQuorum (isListedMajority || countOf(voters) >= WITH_RESTARTED && countOf(voters) - copyCount >= NON_COPIES)
#ifdef WITHOUT_MARKS_ALL
#define hasExactMarks true
#else
#define hasExactMarks (isListedMajority || countOf(voters) - lostMarksCount >= WITH_MARKS)
#endif

typedef Device {
	byte promised, accepted; /* Ballots, on disk. A device that has accepted one is sealed. */
	byte marks;              /* In the memory of the listed process. */
	byte storedMarks;
	bool isIncomplete        /* On disk: marks may be more than storedMarks. */
};
Device device[5];

byte viewOf[BALLOTS + 1]; /* The value of each ballot. */
byte confirmers[2];       /* By mark. */

/* Only the properties read these. */
byte decidedView, confirmedMarks, omittedMarks;

#ifdef WITHOUT_ABSENT_COUNT
#define BARRIER_MEMBERS (VIEW & ~ABSENT)
#else
#define BARRIER_MEMBERS VIEW
#endif

#ifdef WITHOUT_ABSENT_SKIPS_BARRIER
#define CONFIRMING_MEMBERS VIEW
#else
#define CONFIRMING_MEMBERS (VIEW & ~ABSENT)
#endif

inline countConfirmation(d, mark) {
	confirmers[mark] = confirmers[mark] | bitOf(d);
	confirmedMarks = confirmedMarks | (isMajority(countOf(confirmers[mark]), BARRIER_MEMBERS) << mark);
	checkProperty(COMPLETE_MARKS, (confirmedMarks & omittedMarks) == 0)
}

/* B1, V4, V6: only the listed process of a present member confirms. V5: its marks are on disk first. */
inline confirmBarrier(d, mark) {
	d_step {
		mark < MARKS && contains(CONFIRMING_MEMBERS & ~confirmers[mark], d) && device[d].accepted == 0 ->
		device[d].marks = device[d].marks | bitOf(mark);
		device[d].isIncomplete = contains(UPGRADED, d);
#ifndef WITHOUT_STORED_MARKS
		device[d].storedMarks = (device[d].isIncomplete -> 0 : device[d].marks);
#endif
		countConfirmation(d, mark)
	}
}

inline confirmAsCopy(d, mark) {
	d_step { contains(COPIES, d) -> countConfirmation(d, mark) }
}

proctype runBarriers() {
	do
	forAnyDeviceWith(confirmBarrier, 0)
	forAnyDeviceWith(confirmBarrier, 1)
#ifdef WITHOUT_RESTARTED_SKIPS_BARRIER
	forAnyDeviceWith(confirmAsCopy, 0)
#endif
	od
}

#define canVote(d, set) contains((set) & ~voters, d)

/* An absent member has no marks to lose. Without barriers nothing reads the count. */
#define countLostMarks(d, hasLost) lostMarksCount = lostMarksCount + (MARKS > 0 && !contains(ABSENT, d) && (hasLost))

inline voteWithDisk(d, knownMarks) {
	voters = voters | bitOf(d);
	device[d].promised = ballot;
	if
	:: isAccepting -> device[d].accepted = ballot; marks = marks | knownMarks
	:: else -> highestAccepted = maxOf(highestAccepted, device[d].accepted)
	fi
}

inline voteAsListed(d) {
	d_step { canVote(d, VIEW) && ballot >= device[d].promised -> voteWithDisk(d, device[d].marks) }
}

inline voteAsRestarted(d) {
	d_step {
		canVote(d, VIEW) && ballot >= device[d].promised ->
		restartedCount++;
		countLostMarks(d, device[d].isIncomplete);
		voteWithDisk(d, device[d].storedMarks)
	}
}

inline voteAsCopy(d) {
	d_step {
		canVote(d, COPIES) ->
		voters = voters | bitOf(d);
		restartedCount++;
#ifndef WITHOUT_COPY_LOSES_MARKS
		countLostMarks(d, true);
#endif
		copyCount++
	}
}

inline voteAsImage(d) {
	d_step { canVote(d, IMAGES) -> voters = voters | bitOf(d); restartedCount++ }
}

inline clearVotes() {
	voters = 0; restartedCount = 0; copyCount = 0; lostMarksCount = 0; highestAccepted = 0; marks = 0
}

inline decideView() {
	if
	:: copyCount > 0 && !isListedMajority -> reachStep(COPY_VOTE)
	:: else
	fi;
	if
	:: !isMajority(countOf(voters & ~ABSENT), VIEW) -> reachStep(ABSENT_VOTE)
	:: else
	fi;
	if
	:: restartedCount == countOf(voters) && hasExactMarks && confirmedMarks != 0 && marks != ALL_MARKS -> reachStep(EXACT_MARKS)
	:: else
	fi;
	checkProperty(ONE_VIEW, decidedView == 0 || decidedView == viewOf[ballot]);
	decidedView = viewOf[ballot];
	omittedMarks = omittedMarks | (hasExactMarks -> ALL_MARKS & ~marks : 0);
	checkProperty(COMPLETE_MARKS, (confirmedMarks & omittedMarks) == 0)
}

/* Phase 1 of a single ballot has no effect, so it is skipped. */
proctype proposeView(byte ballot) {
	byte voters, restartedCount, copyCount, lostMarksCount, highestAccepted, marks;
	bool isAccepting = BALLOTS == 1;

	do
	forAnyDevice(voteAsListed)
	forAnyDevice(voteAsRestarted)
	forAnyDevice(voteAsCopy)
	forAnyDevice(voteAsImage)
	:: d_step {
			!isAccepting && isQuorum ->
			viewOf[ballot] = (highestAccepted > 0 -> viewOf[highestAccepted] : ballot);
			isAccepting = true;
			clearVotes()
		}
	:: atomic { isAccepting && isQuorum -> d_step { decideView(); clearVotes() }; break }
	od
}

init {
	atomic {
		run proposeView(1);
#if BALLOTS > 1
		run proposeView(2);
#endif
#if MARKS > 0
		run runBarriers()
#endif
	}
}
