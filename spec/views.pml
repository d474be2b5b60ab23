/* View changes (V3), the barrier (B1) and coverage without a transfer (C1). */

#ifdef WITHOUT_SEAL
#define barrierMembers(e) presentMembers(e)
#else
#define barrierMembers(e) ((e) == decidedEpoch -> presentMembers(e) & ~sealed[e] : 0) /* A majority sealed each closed epoch. */
#endif

#ifdef WITHOUT_BARRIER_INTERVAL
#define isBarrierEpoch(e, ballotEpoch) true
#else
#define isBarrierEpoch(e, ballotEpoch) isSameInterval(e, ballotEpoch)
#endif

#ifdef WITHOUT_BARRIER_MAJORITY
#define isBarrierQuorum(count, e) ((count) > 0)
#elif defined(WITHOUT_ABSENT_COUNT)
#define isBarrierQuorum(count, e) isMajority(count, presentMembers(e))
#else
#define isBarrierQuorum(count, e) isMajority(count, view[e])
#endif

/* B1: a barrier for epoch e, requested now, can succeed and is valid for ballotEpoch. */
#define canPassBarrier(e, ballotEpoch) \
	((e) <= decidedEpoch && isBarrierEpoch(e, ballotEpoch) && isBarrierQuorum(countOf(barrierMembers(e)), e))
#define canPassAnyBarrier(ballotEpoch) \
	(canPassBarrier(0, ballotEpoch) || canPassBarrier(1, ballotEpoch) || canPassBarrier(2, ballotEpoch))

#ifdef STEPWISE
inline omitReply(d) {
	contains(replies, d) -> replies = replies & ~bitOf(d)
}

/* B1: any smallest quorum of the members that have not sealed epoch e adds newMarks. */
inline addMarks(e, newMarks) {
	replies = barrierMembers(e);
	do
	:: isBarrierQuorum(countOf(replies) - 1, e) ->
		if
		forAnyDevice(omitReply)
		fi
	:: else -> break
	od;
	replies = (e == decidedEpoch -> replies : 0); /* Marks for a closed epoch have no effect. */
	d_step {
		for (deviceIndex : 0 .. DEVICES - 1) {
			device[deviceIndex].marks = device[deviceIndex].marks | (contains(replies, deviceIndex) -> newMarks : 0)
		}
		replies = 0
	}
}

/* V3, V6: a member, present or absent, accepts a proposal for the next view. */
inline sealEpoch(d) {
	d_step {
		decidedEpoch < EPOCHS - 1 && contains(view[decidedEpoch] & ~sealed[decidedEpoch], d) ->
		sealed[decidedEpoch] = sealed[decidedEpoch] | bitOf(d)
	}
}

/* V3: the closing marks are the union of the marks in the deciding quorum. */
inline decideView() {
	d_step {
		isMajority(countOf(sealed[decidedEpoch]), view[decidedEpoch]) ->
		for (deviceIndex : 0 .. DEVICES - 1) {
			if
			:: contains(sealed[decidedEpoch], deviceIndex) ->
#ifdef WITHOUT_MARK_UNION
				closingMarks[decidedEpoch] = device[deviceIndex].marks
#else
				closingMarks[decidedEpoch] = closingMarks[decidedEpoch] | device[deviceIndex].marks
#endif
			:: else
			fi;
			device[deviceIndex].marks = 0
		}
		/* Only faster path 2 reads the seals of a closed epoch, and only those of its group. */
		sealed[decidedEpoch] = sealed[decidedEpoch] & group[decidedEpoch];
		decidedEpoch++
	}
}
#else
/* Every barrier quorum intersects every deciding quorum, so each mark becomes a closing mark. */
inline addMarks(e, newMarks) {
	closingMarks[e] = closingMarks[e] | (e == decidedEpoch -> newMarks : 0)
}

/* A majority seals in one step. It includes as few members of the group as it can. */
#define sealCount (countOf(view[decidedEpoch] & ~group[decidedEpoch]) + countOf(sealed[decidedEpoch]))
inline sealEpoch(d) {
	contains(group[decidedEpoch] & ~sealed[decidedEpoch], d) -> sealed[decidedEpoch] = sealed[decidedEpoch] | bitOf(d)
}

inline decideView() {
	atomic {
		decidedEpoch < EPOCHS - 1 ->
		do
		:: !isMajority(sealCount, view[decidedEpoch]) ->
			if
			forAnyDevice(sealEpoch)
			fi
		:: else -> break
		od;
		decidedEpoch++
	}
}
#endif

#ifdef WITHOUT_C1_MEMBERSHIP
#define inSyncDevices(e) (~closingMarks[e])
#else
#define inSyncDevices(e) (group[e] & ~closingMarks[e])
#endif

/* C1. The installed view matters only on devices that are in some group. */
inline installView(d) {
	d_step {
		device[d].epoch < decidedEpoch && isInAnyGroup(d) ->
		device[d].coverage = device[d].coverage | (contains(inSyncDevices(device[d].epoch), d) << device[d].epoch);
		sealed[device[d].epoch] = sealed[device[d].epoch] & ~bitOf(d);
		closingMarks[device[d].epoch] = closingMarks[device[d].epoch] & ~bitOf(d);
		device[d].epoch++;
		device[d].promise = (isSameInterval(device[d].epoch - 1, device[d].epoch) -> device[d].promise : 0)
	}
}

proctype changeViews() {
	do
#ifdef STEPWISE
	forAnyDevice(sealEpoch)
#endif
	:: decideView()
	forAnyDevice(installView)
	od
}
