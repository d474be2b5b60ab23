/* The job register: a ballot (J1-J4, faster paths 1 and 2) and a read (J7). */

#define ballot ballotOf(epoch, writer)

#ifdef WITHOUT_VOTER_CHECK
#define canReply(d, e) isInInterval(d, e)
#else
#define canReply(d, e) (isInInterval(d, e) && isVoter(d))
#endif

#ifdef WITHOUT_ACCEPT_INTERVAL
#define isAcceptor(d) contains(group[epoch], d)
#else
#define isAcceptor(d) isInInterval(d, epoch)
#endif

#ifdef WITHOUT_FENCING
#define isFenced(d) false
#else
#define isFenced(d) (device[d].promise > ballot)
#endif

#ifdef WITHOUT_FAST_SEAL_CHECK
#define isUnsealed(d) true
#else
#define isUnsealed(d) (device[d].epoch == epoch && !contains(sealed[epoch], d))
#endif

/* With an early barrier a unanimous write is confirmed whatever the seals are, so they need no count. */
#ifdef STEPWISE
#define countsSeals true
#else
#define countsSeals (!hasEarlyBarrier)
#endif

#define hasAcceptQuorum(phase) (!isConfirmed[phase] && isMajority(countOf(voters[phase]), group[epoch]))

#ifdef WITHOUT_FAST_UNANIMITY
#define isUnanimous(phase) hasAcceptQuorum(phase)
#else
#define isUnanimous(phase) (hasAcceptQuorum(phase) && accepted[phase] == group[epoch])
#endif

#ifdef WITHOUT_MARKS
#define marksOf(phase) 0
#else
#define marksOf(phase) (group[epoch] & ~accepted[phase])
#endif

#ifdef WITHOUT_EARLY_BARRIER
#define canPassEarlyBarrier true
#else
#define canPassEarlyBarrier canPassAnyBarrier(epoch)
#endif

#define hasSameSpec(left, right) ((left) > 0 && (right) > 0 && specOf[writerOf(left)] == specOf[writerOf(right)])

/* J3: the higher version is kept, with the input of either record if their specs are equal. */
inline mergeRecord(stored, storedHasInput, received, receivedHasInput) {
#if defined(WITHOUT_KEPT_INPUT)
	storedHasInput = (received > stored -> receivedHasInput : storedHasInput);
#elif defined(WITHOUT_LATE_INPUT)
	storedHasInput = (received > stored -> receivedHasInput || storedHasInput && hasSameSpec(stored, received) : storedHasInput);
#elif defined(INPUTS)
	storedHasInput = (hasSameSpec(stored, received) -> storedHasInput || receivedHasInput : (received > stored -> receivedHasInput : storedHasInput));
#endif
	stored = maxOf(stored, received)
}

/* A proposer may have installed any view decided so far. */
inline chooseEpoch(e) {
	e <= decidedEpoch -> epoch = e
}

/* J1. */
inline handlePrepare(d) {
	d_step {
		!isMajority(countOf(replies), group[epoch]) && !contains(replies, d) && canReply(d, epoch) && device[d].promise <= ballot ->
		device[d].promise = ballot;
		replies = replies | bitOf(d);
		mergeRecord(highest, hasInput, device[d].record, device[d].hasInput)
	}
}

/*
 * J2. A record of phase Done is proposed again unchanged, with no Saved write before it. The rule does not
 * ask whether the output still exists, so each schedule stands for every pattern of lost outputs.
 */
inline chooseValue() {
	checkProperty(INPUT_KEPT, savedBallot == 0 || ballot < savedBallot || hasInput);
#ifdef WITHOUT_RERUN_RULE
	/* The output is lost, and the new run supplies the whole outcome. */
	highest = highest - phaseOf(highest);
#endif
#ifdef WITHOUT_VALUE_RULE
	highest = 0;
#endif
	specOf[writer] = (highest > 0 -> specOf[writerOf(highest)] : writer + 1);
	outcomeOf[writer] = (phaseOf(highest) == DONE -> outcomeOf[writerOf(highest)] : writer + 1);
#ifdef DONE_ONLY
	firstPhase = DONE;
#else
	firstPhase = phaseOf(highest);
#endif
	highest = 0;
	hasInput = false;
	replies = 0
}

/* J5: the client is told. */
inline reportWrite(phase) {
	checkProperty(NO_STALE_GROUP, !isStaleGroup);
	checkProperty(ONE_SPEC, confirmedSpec == 0 || confirmedSpec == specOf[writer]);
	checkProperty(ONE_OUTCOME, phase == SAVED || confirmedOutcome == 0 || confirmedOutcome == outcomeOf[writer]);
	confirmedSpec = specOf[writer];
	confirmedOutcome = (phase == DONE -> outcomeOf[writer] : confirmedOutcome);
#ifdef INPUTS
	savedBallot = (phase == SAVED && (savedBallot == 0 || ballot < savedBallot) -> ballot : savedBallot);
#endif
	isConfirmed[phase] = true;
	voters[phase] = 0;
	unsealed[phase] = 0
}

/* Faster path 2: a write that the whole group accepted needs no marks. */
inline confirmIfUnanimous(phase) {
	if
	:: isUnanimous(phase) && isMajority(countOf(unsealed[phase]), view[epoch]) -> reachStep(NO_BARRIER); reportWrite(phase)
	:: isUnanimous(phase) && hasEarlyBarrier -> reachStep(EARLY_BARRIER); reportWrite(phase)
	:: else
	fi
}

inline countAcceptance(d, phase) {
	accepted[phase] = accepted[phase] | bitOf(d);
	if
	:: !isConfirmed[phase] ->
		voters[phase] = voters[phase] | (isVoter(d) << d);
		unsealed[phase] = unsealed[phase] | ((countsSeals && isUnsealed(d)) << d);
		confirmIfUnanimous(phase)
	:: else
	fi
}

/* J3. A request may arrive more than once, and after its write is confirmed. */
inline handleAccept(d, phase) {
	d_step {
		phase >= firstPhase && isAcceptor(d) && !isFenced(d) ->
		device[d].promise = maxOf(device[d].promise, ballot);
#ifdef WITHOUT_HIGHER_VERSION
		device[d].record = versionOf(ballot, phase);
#else
		mergeRecord(device[d].record, device[d].hasInput, versionOf(ballot, phase), (phase == SAVED));
#endif
		countAcceptance(d, phase);
#ifndef INPUTS
		/* An inline outcome also answers the Saved of its ballot. */
		if
		:: phase == DONE && firstPhase == SAVED -> countAcceptance(d, SAVED)
		:: else
		fi;
#endif
		skip
	}
}

/* J4. */
inline confirmWithBarrier(e, phase) {
	atomic {
#ifdef WITHOUT_BARRIER
		hasAcceptQuorum(phase) ->
#else
		hasAcceptQuorum(phase) && canPassBarrier(e, epoch) ->
		addMarks(e, marksOf(phase));
#endif
		reachStep(FULL_BARRIER);
		reportWrite(phase)
	}
}

/*
 * One ballot. By faster path 1 its Saved and Done writes overlap, and either may be omitted; the
 * plain protocol, with one write per ballot, is a subset of these schedules.
 */
proctype writeJob(byte writer) {
	byte epoch, replies, highest, firstPhase;
	byte accepted[2], voters[2], unsealed[2];
	bool isConfirmed[2], hasEarlyBarrier, hasInput;
	bool isStaleGroup; /* Read only by NO_STALE_GROUP. */

	atomic {
		if
		forAnyEpoch(chooseEpoch)
		fi;
		isStaleGroup = !isSameInterval(epoch, decidedEpoch);
		hasEarlyBarrier = canPassEarlyBarrier
	}
	do
	forAnyDevice(handlePrepare)
	:: d_step { isMajority(countOf(replies), group[epoch]) -> chooseValue() }
		break
	od;
	do
	forAnyDeviceWith(handleAccept, SAVED)
	forAnyDeviceWith(handleAccept, DONE)
	forAnyEpochWith(confirmWithBarrier, SAVED)
	forAnyEpochWith(confirmWithBarrier, DONE)
	:: d_step { !hasEarlyBarrier && canPassEarlyBarrier -> hasEarlyBarrier = true }
	od
}

#ifdef WITHOUT_READ_BARRIER
#define canPassReadBarrier true
#else
#define canPassReadBarrier canPassAnyBarrier(epoch)
#endif

/* A reply that allows "not found" for a saved job, or "pending" for a committed one. */
#define isStaleReply(d, isCommitted) (isCommitted -> phaseOf(device[d].record) != DONE : device[d].record == 0)

/* The read starts just before its first reply; an earlier start would demand less of it. */
inline startRead(d, e) {
	d_step {
		confirmedSpec != 0 && e <= decidedEpoch && canReply(d, e) && isStaleReply(d, confirmedOutcome != 0) ->
		epoch = e;
		wasCommitted = confirmedOutcome != 0;
		replies = bitOf(d)
	}
}

inline handleRead(d) {
	d_step {
		canReply(d, epoch) && isStaleReply(d, wasCommitted) -> replies = replies | bitOf(d)
	}
}

/* J7. Only a read whose replies are all stale can answer wrongly, so no other is explored. */
proctype readJob() {
	byte epoch, replies;
	bool wasCommitted;

	if
	forAnyDeviceWith(startRead, 0)
	forAnyDeviceWith(startRead, 1)
	forAnyDeviceWith(startRead, 2)
	fi;
	do
	forAnyDevice(handleRead)
	:: checkProperty(FRESH_READ, !(isMajority(countOf(replies), group[epoch]) && canPassReadBarrier))
	od
}
