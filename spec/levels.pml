/*
 * The feature level (V8) of two histories whose three devices are upgraded at any time, and which may merge.
 *
 * A view change is one step, which V1 justifies. Either history may outrank the other at any time.
 *
 * Parameters:
 *   WITHOUT_*  removes one rule; see check.sh
 */

#define MEMBERS_SUPPORT 1 /* Every listed member of a view with the higher level has the new release. */
#define NEVER_FALLS     2 /* No device that has installed the higher level moves to a history without it. */

#define MERGED_HIGHER 1

#include "common.pml"

#define ALL_DEVICES 7

byte listed[2], absent[2];
bool isRaised[2];
byte upgraded;
byte onSide1; /* The devices whose stored view belongs to history 1. */

#define sideOf(device) contains(onSide1, device)

#ifdef WITHOUT_ABSENT_MEMBERS
#define checkedMembers(side) (listed[side] & ~absent[side])
#else
#define checkedMembers(side) listed[side]
#endif

#ifdef WITHOUT_JOINER_LEVEL
#define isAdmissible(side, device) true
#else
#define isAdmissible(side, device) (!isRaised[side] || contains(upgraded, device))
#endif

#ifdef WITHOUT_MOVE_LEVEL
#define mayMove(side) true
#else
#define mayMove(side) (isRaised[1 - side] || !isRaised[side])
#endif

inline stepDevice(device) {
	if
	:: d_step { upgraded = upgraded | bitOf(device) }
	:: d_step { contains(listed[sideOf(device)], device) -> absent[sideOf(device)] = absent[sideOf(device)] | bitOf(device) }
	:: d_step { contains(absent[sideOf(device)], device) -> listed[sideOf(device)] = listed[sideOf(device)] & ~bitOf(device) }
	:: d_step {
		isAdmissible(sideOf(device), device) ->
		listed[sideOf(device)] = listed[sideOf(device)] | bitOf(device);
		absent[sideOf(device)] = absent[sideOf(device)] & ~bitOf(device);
		checkProperty(MEMBERS_SUPPORT, !isRaised[sideOf(device)] || contains(upgraded, device))
	}
	:: d_step {
		contains(listed[sideOf(device)], device) && mayMove(sideOf(device)) ->
		checkProperty(NEVER_FALLS, isRaised[1 - sideOf(device)] || !isRaised[sideOf(device)]);
		listed[sideOf(device)] = listed[sideOf(device)] & ~bitOf(device);
		absent[sideOf(device)] = absent[sideOf(device)] & ~bitOf(device);
		onSide1 = onSide1 ^ bitOf(device);
		if
		:: onSide1 == ALL_DEVICES && isRaised[0] -> reachStep(MERGED_HIGHER)
		:: else
		fi
	}
	fi
}

/* An administrator's rise, or the adoption of the other history's level. */
inline raiseLevel(side) {
	d_step {
		listed[side] != 0 && (checkedMembers(side) & ~upgraded) == 0 ->
		isRaised[side] = true;
		checkProperty(MEMBERS_SUPPORT, (listed[side] & ~upgraded) == 0)
	}
}

init {
	d_step { listed[0] = 3; listed[1] = 4; onSide1 = 4 }
	do
	:: stepDevice(0)
	:: stepDevice(1)
	:: stepDevice(2)
	:: raiseLevel(0)
	:: raiseLevel(1)
	od
}
