/*
 * The field size (V6) over any number of views of up to 5 devices. Any set of devices can be a side at any
 * time, which covers crashes and partitions. A side decides a view in one step; quorum.pml checks that.
 * The 24 hours of the field size do not pass.
 *
 * Parameters:
 *   FOUNDERS   bit set: the members of the first view
 *   WITHOUT_*  removes one rule; see check.sh
 */

#define NO_MINORITY    1 /* P4: a barrier needs more than half of the field. */
#define QUORUMS_MEET   2 /* B1: the devices outside a barrier cannot decide a view. */
#define NO_OVERCOUNT   4 /* V6: the field size is at most the field. */
#define SPARE_VOTER    8 /* P4: a side that commits, and has removed the members that it can, still admits a device after losing one. */
#define ANY_MAJORITY  16 /* Every majority of the field decides a view. No rule with SPARE_VOTER gives that. */

#define ADMISSION_WITHOUT_BARRIER 1
#define RESIZE_WITHOUT_BARRIER    2

#ifndef PROPERTIES
#define PROPERTIES 15
#endif
#include "common.pml"

byte members = FOUNDERS, present = FOUNDERS, fieldSize;

/* Only the properties read it: the most devices that were connected at once, less what an operator has taken off. */
byte trueSize;

byte side, minViewSize;

#define decides(set) isMajority(countOf((set) & members), members)

#if defined(WITHOUT_BARRIER_FIELD)
#define barrierCount countOf(members)
#elif defined(WITHOUT_BARRIER_VIEW)
#define barrierCount fieldSize
#else
#define barrierCount maxOf(fieldSize, countOf(members))
#endif
#define commits(set) (2 * countOf((set) & present) > barrierCount)

#define minPresentCount(size) maxOf(2, (size) / 2 + 1)

inline evictMember(d) {
	contains(present & ~side, d) && countOf(present) > minPresentCount(fieldSize) -> present = present & ~bitOf(d)
}

inline removeMember(d) {
	contains(members & ~present & ~side, d) && countOf(members) > minViewSize -> members = members & ~bitOf(d)
}

inline admitDevice(d) {
#ifdef WITHOUT_CONNECTED_COUNT
	contains(side & ~present, d) ->
#else
	contains(side & ~present, d) && countOf(present) < maxOf(fieldSize, countOf(side)) ->
#endif
	members = members | bitOf(d);
	present = present | bitOf(d)
}

/* `ceres leave` and `ceres revoke`. */
inline leaveField(d) {
	contains(members, d) && countOf(present & ~bitOf(d)) >= minPresentCount(fieldSize - 1) ->
	members = members & ~bitOf(d);
	present = present & ~bitOf(d);
	side = side & ~bitOf(d);
	fieldSize--;
	trueSize--
}

inline composeView() {
	if
	:: skip
	forAnyDevice(leaveField)
	:: if
		:: !commits(side) -> reachStep(RESIZE_WITHOUT_BARRIER)
		:: else
		fi;
		fieldSize = 0;
		trueSize = 0
	fi;
	do
	forAnyDevice(admitDevice)
	forAnyDevice(evictMember)
	:: break
	od;
#ifdef WITHOUT_REMOVAL
	minViewSize = fieldSize;
#else
	minViewSize = (3 * fieldSize / 4) | 1;
#endif
	do
	forAnyDevice(removeMember)
	:: break
	od;
	/* After an operator's change, a silent member that the view keeps still counts. */
	trueSize = maxOf(trueSize, (fieldSize < previousSize -> countOf(present) : minOf(countOf(present), countOf(side))));
#ifdef WITHOUT_PEAK
	fieldSize = countOf(members)
#else
	fieldSize = maxOf(fieldSize, countOf(present))
#endif
}

init {
	byte previousSize;
	bool couldCommit;

	fieldSize = countOf(members);
	trueSize = fieldSize;
	do
	:: atomic {
			select (side : 1 .. 31);
			couldCommit = commits(side);
			checkProperty(NO_MINORITY, !couldCommit || 2 * countOf(side) > trueSize);
			checkProperty(QUORUMS_MEET, !couldCommit || !decides(~side));
			checkProperty(ANY_MAJORITY, 2 * countOf(side) <= trueSize || trueSize < 5 || decides(side));
			if
			:: decides(side) ->
				previousSize = fieldSize;
				composeView();
				checkProperty(NO_OVERCOUNT, fieldSize <= trueSize);
				checkProperty(SPARE_VOTER, present != side || members != side && countOf(members) > minViewSize ||
					countOf(side) < 3 || !commits(side) || isMajority(countOf(side) - 1, members));
				if
				:: !couldCommit && commits(side) && fieldSize == previousSize -> reachStep(ADMISSION_WITHOUT_BARRIER)
				:: else
				fi
			:: else
			fi;
			side = 0; minViewSize = 0; previousSize = 0; couldCommit = false
		}
	od
}
