/*
 * The former ID of a device that loses a fork (V7). One device ID has two disks, of which the second is an image of the
 * first, taken at any time. Each may restart, be admitted by the history that goes on, or follow the other one.
 * A disk that counts for the ID afterwards must hold every write that the last listed process has accepted.
 *
 * Parameters: WITHOUT_* removes one clause; see check.sh.
 */

#define SUCCESSOR_CURRENT 1

#define SUCCESSOR_COUNTS 1

#include "common.pml"

#define MAX_INCARNATION 4

byte lastIncarnation = 1; /* The latest that was drawn. */
byte listed = 1;          /* The last one that the history that goes on has listed. */
byte accepted;            /* The incarnations that have accepted a write there. */

/* By disk. incarnation and lastMember are in memory, and 0 without a process. */
byte incarnation[2], lastMember[2];
byte writes[2];           /* The incarnations whose write the disk holds. */
byte sharedBranches[2];   /* The incarnations that have installed a branch of both histories. */
byte forkedBranches[2];   /* Those that have installed a branch of the losing one. */
bool isForked[2], hasImage;

#ifdef WITHOUT_BRANCH_EPOCH
#define storedProcesses(disk) (forkedBranches[disk] | sharedBranches[disk])
#else
#define storedProcesses(disk) forkedBranches[disk]
#endif

/* Guard.storeFormerDevice. */
#if defined(WITHOUT_LAST_PROCESS)
#define keepsID(disk) true
#elif defined(WITHOUT_LISTED_PROCESS)
#define keepsID(disk) (storedProcesses(disk) > 1)
#else
#define keepsID(disk) (contains(storedProcesses(disk), listed) || lastMember[disk] == listed)
#endif

#define isListedProcess(disk) (incarnation[disk] == listed && !isForked[disk])

inline stepDisk(disk) {
	if
	:: d_step { lastIncarnation < MAX_INCARNATION && (disk == 0 || hasImage) -> lastIncarnation++; incarnation[disk] = lastIncarnation; lastMember[disk] = 0 }
	:: d_step { incarnation[disk] != 0 && !isForked[disk] -> listed = incarnation[disk]; lastMember[disk] = listed }
	:: d_step { isListedProcess(disk) -> accepted = accepted | bitOf(listed); writes[disk] = writes[disk] | bitOf(listed) }
	:: d_step { incarnation[disk] != 0 && !isForked[disk] -> sharedBranches[disk] = sharedBranches[disk] | bitOf(lastMember[disk]) }
	:: d_step {
		incarnation[disk] != 0 ->
		isForked[disk] = true;
		forkedBranches[disk] = forkedBranches[disk] | bitOf(lastMember[disk]);
		lastMember[disk] = incarnation[disk]
	}
	:: d_step {
		incarnation[disk] != 0 && isForked[disk] && keepsID(disk) ->
		reachStep(SUCCESSOR_COUNTS);
		checkProperty(SUCCESSOR_CURRENT, !contains(accepted, listed) || contains(writes[disk], listed))
	}
	fi
}

init {
	atomic { incarnation[0] = 1; lastMember[0] = 1 }
	do
	:: stepDisk(0)
	:: stepDisk(1)
	:: d_step {
		!hasImage ->
		hasImage = true; writes[1] = writes[0]; isForked[1] = isForked[0];
		sharedBranches[1] = sharedBranches[0]; forkedBranches[1] = forkedBranches[0]
	}
	od
}
