/*
 * The comparison of one job's runs (O5, O6) on four devices of two platforms, of which at most one is faulty.
 *
 * Device 0 proposes, and the others rerun the job in any order. Any run may reach the time limit.
 *
 * Parameters:
 *   PLAUSIBLE_FAULT  lets the faulty device produce the correct result of the other platform
 *   WITHOUT_*        removes one rule; see check.sh
 */

#define ONLY_FAULTY    1 /* No healthy device is refuted. */
#define VERIFIED_RIGHT 2 /* A verified outcome is no wrong result. */

#define FAULTY_REFUTED 1
#define VERIFIED       2

#include "common.pml"

#define DEVICES 4

/* Results. 1 and 2 are the correct ones, which differ in the bits of a NaN. */
#define NO_RUN    0
#define WRONG     3
#define TIMED_OUT 4

byte platforms; /* The devices of the second platform. */
byte faultyDevice; /* DEVICES if there is none. */
bool hasNaN;
byte results[DEVICES];

#define correctResultOf(device) (1 + (hasNaN && contains(platforms, device)))
#define agrees(left, right)     (left != right && results[left] == results[right])
#define isSupported(device)     (agrees(device, 0) || agrees(device, 1) || agrees(device, 2) || agrees(device, 3))

#ifdef WITHOUT_SAME_PLATFORM
#define isSamePlatform(left, right) true
#else
#define isSamePlatform(left, right) (contains(platforms, left) == contains(platforms, right))
#endif

#ifdef WITHOUT_TIME_LIMITS
#define isConclusive(device) (results[device] != NO_RUN)
#else
#define isConclusive(device) (results[device] != NO_RUN && results[device] != TIMED_OUT)
#endif

#ifdef WITHOUT_THIRD_RUN
#define hasThirdRun(device) true
#else
#define hasThirdRun(device) isSupported(device)
#endif

#ifdef WITHOUT_EQUAL_RESULT
#define verifies(device) (device != 0)
#else
#define verifies(device) agrees(0, device)
#endif

#define refutes(other, device) (other != device && isConclusive(other) && isSamePlatform(other, device) && hasThirdRun(other))
#define isRefuted(device) \
	(isConclusive(device) && !isSupported(device) && (refutes(0, device) || refutes(1, device) || refutes(2, device) || refutes(3, device)))

inline runJob(device) {
	results[device] == NO_RUN && (device == 0 || results[0] != NO_RUN) ->
	if
	:: results[device] = correctResultOf(device)
	:: results[device] = TIMED_OUT
	:: device == faultyDevice -> results[device] = WRONG
#ifdef PLAUSIBLE_FAULT
	:: device == faultyDevice && hasNaN -> results[device] = 3 - correctResultOf(device)
#endif
	fi
}

inline stepDevice(device) {
	if
	:: runJob(device)
	:: d_step { isRefuted(device) -> checkProperty(ONLY_FAULTY, device == faultyDevice); reachStep(FAULTY_REFUTED) }
	:: d_step { results[device] != NO_RUN && verifies(device) -> checkProperty(VERIFIED_RIGHT, results[0] != WRONG); reachStep(VERIFIED) }
	fi
}

init {
	atomic {
		select(platforms : 0 .. 15);
		select(faultyDevice : 0 .. DEVICES);
		if
		:: hasNaN = true
		:: skip
		fi
	}
	do
	:: stepDevice(0)
	:: stepDevice(1)
	:: stepDevice(2)
	:: stepDevice(3)
	od
}
