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
#define SHARED_EPOCH      4 /* The epoch from which a device lists its jobs is not after the last common view. */
#define ONE_SIDE_STOPS    8 /* Members of only one side stop. */
#define LARGER_SIDE_STAYS 16 /* A member stops only for a side that works and has at least as many devices. */

#define MEMBER_STOPS 1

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
		checkProperty(SHARED_EPOCH, !isForked || sharedEpoch <= commonEpoch)
	}
}

/* The views of two forked sides. Side 1 has the higher branch hash, and has run a severe recovery. */
#define MAX_DEVICES 5
byte deviceCount[2];  /* Devices that have been present in the side's history since the fork. */
byte presentCount[2]; /* Those that its last view lists as present. */
byte silentCount;     /* Devices of side 0 that the recovery has not abandoned. They stay a minority of its view. */
bool hasMajority[2];

#if defined(WITHOUT_ABSENT_RANK)
#define rankOf(side) presentCount[side]
#elif defined(WITHOUT_SILENT_EXCLUSION)
#define rankOf(side) (deviceCount[side] + (side) * silentCount)
#else
#define rankOf(side) deviceCount[side]
#endif

inline chooseSizes(side) {
	select(count : 1 .. MAX_DEVICES); deviceCount[side] = count;
	select(count : deviceCount[side] / 2 + 1 .. deviceCount[side]); presentCount[side] = count;
	select(count : 0 .. 1); hasMajority[side] = count
}

#ifdef WITHOUT_WINNER_MAJORITY
#define canWin(side) true
#else
#define canWin(side) hasMajority[side]
#endif

/* The removed rule lets a member lose a tie if it sees no majority, as any member does after a restart. */
#ifdef WITHOUT_TIE_BY_HASH
#define losesTie(side) true
#else
#define losesTie(side) ((side) == 0)
#endif

inline stopMember(side) {
	d_step {
		canWin(1 - side) && (rankOf(1 - side) > rankOf(side) || rankOf(1 - side) == rankOf(side) && losesTie(side)) ->
		reachStep(MEMBER_STOPS);
		stoppedSides = stoppedSides | bitOf(side);
		checkProperty(ONE_SIDE_STOPS, countOf(stoppedSides) == 1);
		checkProperty(LARGER_SIDE_STAYS, hasMajority[1 - side] && deviceCount[side] <= deviceCount[1 - side])
	}
}

proctype exchangeNotices() {
	byte count, stoppedSides;

	atomic {
		chooseSizes(0);
		chooseSizes(1);
		select(count : 0 .. minOf(deviceCount[0], deviceCount[1] - 1)); silentCount = count
	}
	do
	:: stopMember(0)
	:: stopMember(1)
	od
}

/* The two parts share no state. */
init {
	if
	:: run compareHistories()
	:: run exchangeNotices()
	fi
}
