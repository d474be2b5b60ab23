/*
 * C3's claims for one epoch and a group of 5, all of whose members have restarted. A write is confirmed on
 * some majority, and the others are marked. Then one member may run from an old disk, any may be known
 * copies of old disks, and any may be missing. Whatever is merged from two claims must hold the write.
 *
 * Parameters: WITHOUT_* removes one clause; see check.sh.
 */

#define GROUP_SIZE 5

#ifdef WITHOUT_C3_SECOND_CLAIM
#define REQUIRED_CLAIMS 1
#else
#define REQUIRED_CLAIMS 2
#endif

#ifdef WITHOUT_C3_CLAIM_MARKS
#define isUnmarked true
#else
#define isUnmarked hasAccepted
#endif

#ifdef WITHOUT_C3_CLAIM_COPIES
#define isEligible true
#else
#define isEligible !isCopy
#endif

inline drawBoolean(variable) {
	if
	:: variable = true
	:: variable = false
	fi
}

init {
	byte member, acceptCount, oldCount, claimCount;
	bool hasAccepted, isOld, isCopy, isMerged, hasWrite;

	for (member : 1 .. GROUP_SIZE) {
		drawBoolean(hasAccepted); drawBoolean(isOld); drawBoolean(isCopy); drawBoolean(isMerged);
		acceptCount = acceptCount + hasAccepted;
		oldCount = oldCount + (isOld && !isCopy);
		claimCount = claimCount + (isMerged && isUnmarked && isEligible);
		hasWrite = hasWrite || isMerged && hasAccepted && !isOld
	}
	assert(2 * acceptCount <= GROUP_SIZE || oldCount > 1 || claimCount < REQUIRED_CLAIMS || hasWrite)
}
