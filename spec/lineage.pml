/*
 * Two histories of one mesh that meet (V7): whether their lineages show the fork, and which devices stop.
 *
 * Side 0 makes any views. Side 1 is a group of old disks or a recovery, which needs restarted votes.
 * So its first own view is a branch, or is a change that it had accepted earlier and is followed by one.
 *
 * Parameters:
 *   EPOCHS     length of the longest history
 *   WITHOUT_*  removes one rule; see check.sh
 */

#define FORK_FOUND        1 /* Two diverged histories are told apart once side 1 has its branch, before which it confirms nothing. */
#define NO_FALSE_FORK     2 /* A history is never a fork of its own prefix. */
#define SHARED_EPOCH      4 /* The last common view is the shared epoch or the next, which decides the ballots that a device keeps. */
#define ONE_SIDE_STOPS    8 /* At most one side loses a majority of its devices to the other. */
#define IDLE_NEVER_WINS   16 /* A side that had confirmed a write when they met does not stop for one that has not. */
#define WINNER_WORKS      32 /* No side stops for one that has had no majority since they met. */

#define SIDE_STOPS 1

#include "common.pml"

byte commonEpoch;       /* The last view that both sides have. */
byte lastEpoch[2];
short branches[2];      /* The epochs of each side's lineage. */

/* Results of findFork. */
bool isForked;
byte sharedEpoch;

byte epochIndex, branchHash[2];

#define hashOf(side, e) ((e) <= commonEpoch -> (e) : (e) + ((side) + 1) * EPOCHS)
#define shorter (lastEpoch[0] > lastEpoch[1])
#define longer  (1 - shorter)

inline appendView(side, isBranch) {
	lastEpoch[side]++;
	branches[side] = branches[side] | (isBranch << lastEpoch[side])
}

inline appendCommonView(isBranch) {
	d_step { commonEpoch < EPOCHS -> commonEpoch++; appendView(0, isBranch); appendView(1, isBranch) }
}

/* model.History.FindFork. */
inline findFork() {
	branchHash[0] = 0; branchHash[1] = 0;
	sharedEpoch = lastEpoch[shorter] + 1;
	for (epochIndex : 1 .. lastEpoch[shorter]) {
		branchHash[0] = (contains(branches[0], epochIndex) -> hashOf(0, epochIndex) : branchHash[0]);
		branchHash[1] = (contains(branches[1], epochIndex) -> hashOf(1, epochIndex) : branchHash[1]);
		sharedEpoch = (branchHash[0] != branchHash[1] -> minOf(sharedEpoch, epochIndex) : sharedEpoch)
	}
#ifndef WITHOUT_BRANCH_HASH
	isForked = branchHash[0] != branchHash[1];
#endif
#ifndef WITHOUT_PARENT_HASH
	isForked = isForked || contains(branches[longer], lastEpoch[shorter] + 1) && hashOf(0, lastEpoch[shorter]) != hashOf(1, lastEpoch[shorter]);
#endif
	isForked = isForked || lastEpoch[0] == lastEpoch[1] && hashOf(0, lastEpoch[0]) != hashOf(1, lastEpoch[1]);
#ifdef WITHOUT_COMMON_EPOCH
	isForked = isForked || branches[0] != branches[1];
#endif
#ifdef WITHOUT_EPOCH_MARGIN
	sharedEpoch = sharedEpoch - 1
#else
	sharedEpoch = sharedEpoch - minOf(sharedEpoch, 2)
#endif
}

#define hasDiverged  (lastEpoch[0] > commonEpoch && lastEpoch[1] > commonEpoch)
#define hasOwnBranch ((branches[1] >> (commonEpoch + 1)) != 0)

#ifdef WITHOUT_BRANCH
#define needsBranch false
#define canConfirm  true
#else
#define needsBranch (lastEpoch[1] > commonEpoch && !hasOwnBranch)
#define canConfirm  hasOwnBranch
#endif

proctype compareHistories() {
	appendCommonView(false);
	do
	:: appendCommonView(false)
	:: appendCommonView(true)
	:: break
	od;
	do
	:: d_step { lastEpoch[0] < EPOCHS -> appendView(0, false) }
	:: d_step { lastEpoch[0] < EPOCHS -> appendView(0, true) }
	:: d_step { lastEpoch[1] < EPOCHS && !needsBranch -> appendView(1, false) }
	:: d_step { lastEpoch[1] < EPOCHS -> appendView(1, true) }
	:: break
	od;
	atomic {
		findFork();
		checkProperty(FORK_FOUND, !(hasDiverged && canConfirm) || isForked);
		checkProperty(NO_FALSE_FORK, hasDiverged || !isForked);
		checkProperty(SHARED_EPOCH, !isForked || sharedEpoch <= commonEpoch && commonEpoch <= sharedEpoch + 1)
	}
}

/*
 * Two forked sides of three devices. Their ranks keep changing, and notices are delayed and repeated.
 * Any device may lack a quorum at any time. A side first decides its record, and then or at once its rank.
 */
#define ALL_DEVICES 7
#define NO_RANK     255

bool hadWrites[2], hasWrites[2], hasHadMajority[2];
bool lacksBranch; /* Side 1 has another view, but has not reached its branch. So it has confirmed no write. */
bool isLarger; /* Side 0 has the higher field size. */
byte proposedRank[2] = NO_RANK; /* The value of the view that fixes the side's rank. */
byte recorded[2], accepted[2], moved[2]; /* The devices that have accepted the record, accepted the rank, and moved. */

/* The latest notice of each side with a majority and a decided record. */
byte noticeCurrentRank[2] = NO_RANK, noticeRecordedRank[2] = NO_RANK;

/* Side 1 has the higher branch hash. */
#ifdef WITHOUT_WRITES_RANK
#define makeRank(side, writes) ((side) == 0 -> 2 * isLarger : 1)
#else
#define makeRank(side, writes) (4 * (writes) + ((side) == 0 -> 2 * isLarger : 1))
#endif
#define currentRank(side) makeRank(side, hasWrites[side])
/* A device without a quorum has missed the latest writes, and device 0 all of them. */
#define staleRank(side, device) makeRank(side, hadWrites[side] && (device) != 0)

#define hasStopped(side)  isMajority(countOf(moved[side]), ALL_DEVICES)
#define isDecided(side)   isMajority(countOf(accepted[side]), ALL_DEVICES)
#define hasMajority(side) (hasHadMajority[side] && !hasStopped(side))

#ifdef WITHOUT_WINNER_MAJORITY
#define canWin(side) (moved[side] != ALL_DEVICES)
#else
#define canWin(side) hasMajority(side)
#endif

#ifdef WITHOUT_ACCEPTED_RANK
#define hasAccepted(side, device) false
#else
#define hasAccepted(side, device) contains(accepted[side], device)
#endif

#define isAbove(rank, ownRank) ((rank) != NO_RANK && (rank) > (ownRank))

/* forkGuard.isOutrankedBy. */
#ifdef WITHOUT_RECORDED_RANK
#define isOutranked(side, device) isAbove(noticeCurrentRank[1 - side], currentRank(side))
#else
#ifdef WITHOUT_ACCEPTED_RECORD
#define needsFixedRank(side, device) hasAccepted(side, device)
#else
#define needsFixedRank(side, device) contains(recorded[side], device)
#endif
#ifdef WITHOUT_DIVERGED_RECORD
#define ignoresRanks(side, device) ((side) == 1 && lacksBranch)
#else
#define ignoresRanks(side, device) ((side) == 1 && lacksBranch && !contains(recorded[1], device))
#endif
#define isOutranked(side, device) (hasStopped(side) || ignoresRanks(side, device) && noticeCurrentRank[0] != NO_RANK || \
	isDecided(side) && isAbove(noticeRecordedRank[1 - side], proposedRank[side]) || \
	isAbove((needsFixedRank(side, device) -> noticeRecordedRank[1 - side] : noticeCurrentRank[1 - side]), \
		(hasAccepted(side, device) -> proposedRank[side] : staleRank(side, device))))
#endif

#ifdef WITHOUT_WINNER_RECORD
#define hasRecord(side) true
#else
#define hasRecord(side) isMajority(countOf(recorded[side]), ALL_DEVICES)
#endif

inline stepDevice(device, side) {
	if
	:: d_step { !contains(moved[side], device) -> recorded[side] = recorded[side] | bitOf(device) }
	:: d_step { proposedRank[side] != NO_RANK && contains(recorded[side], device) && !contains(moved[side], device) -> accepted[side] = accepted[side] | bitOf(device) }
	:: d_step {
		!contains(moved[side], device) && isOutranked(side, device) ->
		moved[side] = moved[side] | bitOf(device);
		if
		:: hasStopped(side) ->
			reachStep(SIDE_STOPS);
			checkProperty(ONE_SIDE_STOPS, !hasStopped(1 - side));
			checkProperty(IDLE_NEVER_WINS, !hadWrites[side] || hasWrites[1 - side]);
			checkProperty(WINNER_WORKS, hasHadMajority[1 - side])
		:: else
		fi
	}
	fi
}

inline stepSide(side) {
	if
	:: d_step { !hasStopped(side) -> hasHadMajority[side] = true }
	:: d_step { canWin(side) && hasRecord(side) -> noticeCurrentRank[side] = currentRank(side); noticeRecordedRank[side] = (isDecided(side) -> proposedRank[side] : NO_RANK) }
	:: d_step { hasMajority(side) -> hasWrites[side] = true }
	:: d_step { hasMajority(side) -> isLarger = !isLarger }
	:: d_step { hasMajority(side) && proposedRank[side] == NO_RANK -> proposedRank[side] = currentRank(side) }
	:: stepDevice(0, side)
	:: stepDevice(1, side)
	:: stepDevice(2, side)
	fi
}

proctype exchangeNotices() {
	byte choice;

	atomic {
		select(choice : 0 .. 3);
		hadWrites[0] = contains(choice, 0); hasWrites[0] = hadWrites[0];
		hadWrites[1] = contains(choice, 1); hasWrites[1] = hadWrites[1];
		if
		:: !hadWrites[1] -> lacksBranch = true
		:: skip
		fi
	}
	do
	:: stepSide(0)
	:: stepSide(1)
	od
}

/* The two parts share no state. */
init {
	if
	:: run compareHistories()
	:: run exchangeNotices()
	fi
}
