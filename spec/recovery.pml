/*
 * One job after a recovery has given up its epoch (C7). Devices 0 to 2 are the group, and cover all
 * closed epochs. Device 3 has returned with the first outcome, which any member may merge at any time.
 * Two ballots compete. The group is constant, because ceres.pml checks how a majority's write survives.
 *
 * Parameters:
 *   ORIGINAL   the group has started from images, and device 0 is the one original that has returned
 *   WITHOUT_*  removes one clause; see check.sh
 */

#define HOLDER        3
#define FIRST_OUTCOME 1 /* Also its version. Each later ballot computes the outcome of its own number. */
#define isMajority(set) ((set) == 3 || (set) == 5 || (set) == 6 || (set) == 7)
#define forAnyMember(step) :: step(0) :: step(1) :: step(2)

typedef Device {
	byte version, outcome, promise;
	bool isCommitted, isVerified, isVerifying
};
Device device[4];
byte servedOutcome;

#define isSuspect(d) (device[d].isCommitted && device[d].version == FIRST_OUTCOME)
#define holdsFirst(d) (device[d].isCommitted && device[d].outcome == FIRST_OUTCOME)

inline serveOutcome(value) {
	assert(servedOutcome == 0 || servedOutcome == value);
	servedOutcome = value
}

inline storeRecord(d, newVersion, newOutcome, committed) {
	if
	:: !device[d].isCommitted && (committed || newVersion > device[d].version) ->
		device[d].version = newVersion; device[d].outcome = newOutcome; device[d].isCommitted = committed
	:: else
	fi
}

#ifdef WITHOUT_C7_DOWNGRADE
#define staysCommitted(source) device[source].isCommitted
#else
#define staysCommitted(source) (device[source].isCommitted && !(isSuspect(source) && device[self].isVerified && !device[source].isVerified))
#endif

/* A member that merges from a verified source has first checked its own records against it. */
inline mergeFrom(source) {
	d_step {
		!device[self].isVerifying && (device[self].isVerified || !device[source].isVerified) ->
		storeRecord(self, device[source].version, device[source].outcome, staysCommitted(source))
	}
}

inline askMember(peer) {
	d_step {
		device[self].isVerifying && peer != self ->
		device[self].isCommitted = device[self].isCommitted && (!isSuspect(self) || holdsFirst(peer));
		replied = (device[peer].isVerified -> 7 : replied | (1 << peer))
	}
}

#ifdef WITHOUT_C7_MAJORITY
#define isChecked true
#else
#define isChecked (isMajority(replied) || !isSuspect(self))
#endif

#ifdef WITHOUT_C7_WITHHOLDING
#define canServe true
#else
#define canServe device[self].isVerified
#endif

proctype runMember(byte self) {
	byte replied = 1 << self;
	do
	forAnyMember(mergeFrom)
	:: mergeFrom(HOLDER)
	:: d_step { !device[self].isVerified && !device[self].isVerifying -> device[self].isVerifying = true }
	forAnyMember(askMember)
	:: d_step { device[self].isVerifying && isChecked -> device[self].isVerifying = false; device[self].isVerified = true; replied = 0 }
	:: d_step { device[self].isCommitted && canServe -> serveOutcome(device[self].outcome) }
	od
}

/* A verified member with a committed record answers with that instead. */
#define canVote(d) (device[d].isVerified && !device[d].isCommitted && device[d].promise <= ballot)

inline collectPromise(d) {
	d_step {
		canVote(d) -> device[d].promise = ballot; replied = replied | (1 << d);
		if
		:: device[d].version > highest -> highest = device[d].version; outcome = device[d].outcome
		:: else
		fi
	}
}

inline collectAcceptance(d) {
	d_step { canVote(d) -> device[d].promise = ballot; replied = replied | (1 << d); storeRecord(d, ballot, outcome, false) }
}

inline confirmAt(d) {
	d_step { storeRecord(d, ballot, outcome, true) }
}

proctype runBallot(byte ballot) {
	byte replied, highest, outcome;
	if
	:: outcome = ballot
	:: outcome = FIRST_OUTCOME /* The takeover of a withdrawn record. */
	fi;
	do
	forAnyMember(collectPromise)
	:: atomic { isMajority(replied) -> replied = 0; highest = 0; break }
	od;
	do
	forAnyMember(collectAcceptance)
	:: atomic { isMajority(replied) -> replied = 0; serveOutcome(outcome); break }
	od;
	do
	forAnyMember(confirmAt)
	od
}

init {
	atomic {
		storeRecord(HOLDER, FIRST_OUTCOME, FIRST_OUTCOME, true);
#ifdef ORIGINAL
		storeRecord(0, FIRST_OUTCOME, FIRST_OUTCOME, true);
#endif
#ifdef WITHOUT_C7_BRANCH
		device[0].isVerified = true; device[1].isVerified = true; device[2].isVerified = true;
#endif
		run runMember(0); run runMember(1); run runMember(2);
		run runBallot(2); run runBallot(3)
	}
}
