/*
 * One presence poll (B3) while views are decided. View e lists the devices below sizes[e]. The client and the
 * poller may each lag by any number of views. The poll awaits a whole presence quorum, which a sample stands for.
 *
 * Parameters:
 *   EPOCHS, SIZES  the number of views, and their sizes in ascending order
 *   FIELD          the field size, if it is above the size of a view
 *   RECOVERY       the epoch of a view that a recovery decided, if any
 *   WITHOUT_*      removes one clause; see check.sh
 */

#define MAJORITY_SIDE  1 /* Those that replied after the request are a majority of the latest view and of the field. */
#define RECOVERY_KNOWN 2 /* A client that gets a result had installed every recovery that preceded its request. */

#define SUCCESSOR_REPLY 1

#include "common.pml"

#ifndef FIELD
#define FIELD 0
#endif
#ifndef RECOVERY
#define RECOVERY 0
#endif

#define barrierCount(epoch) maxOf(sizes[epoch], FIELD)
#define changeLimit(epoch)  (1 + barrierCount(epoch) / 50)

#if defined(WITHOUT_MARGIN)
#define presenceQuorum(epoch) (barrierCount(epoch) / 2 + 1)
#elif defined(WITHOUT_FIELD_COUNT)
#define presenceQuorum(epoch) ((sizes[epoch] + changeLimit(epoch)) / 2 + 1)
#else
#define presenceQuorum(epoch) ((barrierCount(epoch) + changeLimit(epoch)) / 2 + 1)
#endif

#if defined(WITHOUT_CHANGE_LIMIT)
#define hasSmallSuccessor(epoch) (epoch + 1 != RECOVERY)
#elif defined(WITHOUT_POLICY_CHECK)
#define hasSmallSuccessor(epoch) (sizes[epoch + 1] - sizes[epoch] <= changeLimit(epoch))
#else
#define hasSmallSuccessor(epoch) (epoch + 1 != RECOVERY && sizes[epoch + 1] - sizes[epoch] <= changeLimit(epoch))
#endif

/* A device's stage is twice its installed epoch, plus one once it has accepted a successor. */
#ifdef WITHOUT_SECOND_SEAL
#define canReply(device) (stages[device] <= 2 * pollEpoch || stages[device] <= 2 * pollEpoch + 3 && hasSmallSuccessor(pollEpoch))
#else
#define canReply(device) (stages[device] <= 2 * pollEpoch || stages[device] <= 2 * pollEpoch + 2 && hasSmallSuccessor(pollEpoch))
#endif

#ifdef WITHOUT_REQUEST_FIRST
#define canStartPoll true
#else
#define canStartPoll isRequested
#endif

#ifdef WITHOUT_RECOVERY_CHECK
#define canAnswerClient true
#else
#define canAnswerClient (pollEpoch < RECOVERY || clientEpoch >= RECOVERY)
#endif

#define hasSealed(device) (device < sizes[latestEpoch] && stages[device] > 2 * latestEpoch)
#define sealedCount       (hasSealed(0) + hasSealed(1) + hasSealed(2) + hasSealed(3) + hasSealed(4))

byte sizes[EPOCHS] = { SIZES };
byte stages[5];
byte latestEpoch, epochAtRequest, clientEpoch, pollEpoch;
byte replied, repliedAfterRequest;
bool isRequested, isPolling;

inline advanceStage(device) {
	d_step { stages[device] < minOf(2 * latestEpoch + 1, 2 * (EPOCHS - 1)) -> stages[device]++ }
}

inline replyToPoll(device) {
	d_step {
		isPolling && device < sizes[pollEpoch] && !contains(replied, device) && canReply(device) ->
		replied = replied | bitOf(device);
		repliedAfterRequest = repliedAfterRequest | isRequested << device
	}
}

init {
	do
	forAnyDevice(advanceStage)
	forAnyDevice(replyToPoll)
	:: d_step { 2 * sealedCount > sizes[latestEpoch] -> latestEpoch++ }
	:: d_step { !isRequested && clientEpoch < latestEpoch -> clientEpoch++ }
	:: d_step { !isPolling && pollEpoch < latestEpoch -> pollEpoch++ }
	:: d_step { !isRequested -> isRequested = true; epochAtRequest = latestEpoch }
	:: d_step { !isPolling && canStartPoll -> isPolling = true }
	:: d_step {
		isRequested && countOf(replied) >= presenceQuorum(pollEpoch) && canAnswerClient ->
		checkProperty(MAJORITY_SIDE, 2 * countOf(repliedAfterRequest) > barrierCount(epochAtRequest));
		checkProperty(RECOVERY_KNOWN, epochAtRequest < RECOVERY || clientEpoch >= RECOVERY);
		if
		:: pollEpoch < epochAtRequest -> reachStep(SUCCESSOR_REPLY)
		:: else
		fi
	}
	od
}
