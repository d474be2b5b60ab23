/*
 * One key of the catalog (N1 to N3).
 *
 * By default: one history of three devices. Two decide a view, and a barrier needs all three, as when the view has
 * shrunk below the field size. A fourth device only reads. A barrier is one step, as in ceres.pml.
 *
 * With FORK: two histories, which write at any time and merge in either direction. They may have chosen different
 * writes for the view before the branch of the second. No ID is remembered, so only the stamps order the versions.
 *
 * Parameters:
 *   WITHOUT_*  removes one rule; see check.sh
 */

#define FRESH_READ     1  /* An answer has every confirmed version, or a successor. */
#define NO_LOST_UPDATE 2  /* A write replaces only versions that its writer has seen. */
#define FIELD_HOLDS    4  /* A barrier's quorum has installed a confirmed write. */
#define NO_LOST_HEAD   8  /* A merge keeps each version that neither history has replaced. */
#define MEMBER_MERGED  16 /* A view that lists a device of the other history has seen that device's versions. */

#define CONFLICT 1

#include "common.pml"

#ifndef FORK

#define EPOCHS 4

byte latest, installed[4], sealed, confirmed;
byte version[EPOCHS]; /* The number of writes that have taken effect up to each view. */
byte requested;       /* One more than the parent of the write in the leader's queue, or 0. */
byte writtenEpoch[3]; /* Of the last write of each device. */
byte writer;

#define isOpen(device) (installed[device] == latest && !contains(sealed, device))
#define passesBarrier (isOpen(0) && isOpen(1) && isOpen(2))

#ifdef WITHOUT_READ_BARRIER
#define mayRead(device) true
#else
#define mayRead(device) (passesBarrier && installed[device] == latest)
#endif

#ifdef WITHOUT_WRITE_BARRIER
#define mayConfirm true
#else
#define mayConfirm passesBarrier
#endif

#ifdef WITHOUT_PARENTS
#define isAccepted (requested != 0)
#else
#define isAccepted (requested == version[latest] + 1)
#endif

inline stepReader(device) {
	if
	:: d_step { installed[device] < latest -> installed[device]++ }
	:: d_step { mayRead(device) -> checkProperty(FRESH_READ, version[installed[device]] >= confirmed) }
	fi
}

inline stepDevice(device) {
	if
	:: stepReader(device)
	:: d_step { isOpen(device) -> sealed = sealed | bitOf(device) }
	:: d_step { requested = version[installed[device]] + 1; writer = device }
	:: d_step {
		writtenEpoch[device] != 0 && installed[device] >= writtenEpoch[device] && mayConfirm ->
		confirmed = maxOf(confirmed, version[writtenEpoch[device]]);
		checkProperty(FIELD_HOLDS, minOf(minOf(installed[0], installed[1]), installed[2]) >= writtenEpoch[device])
	}
	fi
}

init {
	do
	:: stepDevice(0)
	:: stepDevice(1)
	:: stepDevice(2)
	:: stepReader(3)
	:: d_step {
		countOf(sealed) >= 2 && latest + 1 < EPOCHS ->
		version[latest + 1] = version[latest];
		if
		:: isAccepted ->
			checkProperty(NO_LOST_UPDATE, requested == version[latest] + 1);
			version[latest + 1]++;
			writtenEpoch[writer] = latest + 1
		:: else
		fi;
		latest++;
		sealed = 0
	}
	od
}

#else

#define VERSIONS 6
/* The branches are those of the two histories, and one for a detached version. */
#define DETACHED 2

byte versionCount, index, kept;
byte branchOf[VERSIONS], epochOf[VERSIONS];
byte epoch[2], heads[2];
byte replacedEpoch[6];      /* By history and branch. */
byte seen[2], replaced[2];  /* What a history with unlimited memory would know. */
byte carried;               /* The versions of the device that has left history 1. */

#define stampOf(side, branch) replacedEpoch[3 * (side) + (branch)]
#define hasSeen(side, id) (contains(heads[side], id) || stampOf(side, branchOf[id]) >= epochOf[id])

inline writeVersion(side, branch) {
	epoch[side]++;
	for (index : 0 .. VERSIONS - 1) {
		if
		:: contains(heads[side], index) -> stampOf(side, branchOf[index]) = maxOf(stampOf(side, branchOf[index]), epochOf[index])
		:: else
		fi
	}
	replaced[side] = replaced[side] | heads[side];
	branchOf[versionCount] = branch;
	epochOf[versionCount] = epoch[side];
	heads[side] = bitOf(versionCount);
	seen[side] = seen[side] | heads[side];
	versionCount++;
	index = 0
}

#ifdef WITHOUT_UNORDERED
#define keepsOwn(other, id) contains(heads[other], id)
#else
#define keepsOwn(other, id) (contains(heads[other], id) || !hasSeen(other, id))
#endif

inline mergeHistory(own, other) {
	for (index : 0 .. VERSIONS - 1) {
		if
		:: contains(heads[own], index) && keepsOwn(other, index) || contains(heads[other], index) && !hasSeen(own, index) -> kept = kept | bitOf(index)
		:: else
		fi
	}
	for (index : 0 .. 2) { stampOf(own, index) = maxOf(stampOf(own, index), stampOf(other, index)) }
	heads[own] = kept;
	seen[own] = seen[own] | seen[other];
	replaced[own] = replaced[own] | replaced[other];
	checkProperty(NO_LOST_HEAD, (seen[own] & ~replaced[own] & ~heads[own]) == 0);
	if
	:: (kept & (kept - 1)) != 0 -> reachStep(CONFLICT)
	:: else
	fi;
	kept = 0;
	index = 0
}

#ifdef WITHOUT_MERGE_FIRST
#define mayAdmit true
#else
#define isMerged(id) (!contains(carried, id) || hasSeen(0, id))
#define mayAdmit (isMerged(0) && isMerged(1) && isMerged(2) && isMerged(3) && isMerged(4) && isMerged(5))
#endif

init {
	d_step {
		writeVersion(0, 0);
		epoch[1] = epoch[0]; heads[1] = heads[0]; seen[1] = seen[0]
	}
	/* The images may decide a write that only they have accepted. */
	if
	:: d_step {
		writeVersion(1, 0);
#ifndef WITHOUT_DETACHING
		branchOf[versionCount - 1] = DETACHED
#endif
	}
	:: skip
	fi;
	do
	:: d_step { versionCount < VERSIONS -> writeVersion(0, 0) }
	:: d_step { versionCount < VERSIONS -> writeVersion(1, 1) }
	:: d_step { mergeHistory(0, 1) }
	:: d_step { mergeHistory(1, 0) }
	:: d_step { carried = heads[1] }
	:: d_step { mayAdmit -> checkProperty(MEMBER_MERGED, (carried & ~seen[0]) == 0) }
	od
}

#endif
