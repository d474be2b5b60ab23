/* Macros of all models. */

#ifndef PROPERTIES
#define PROPERTIES 255
#endif
#define checkProperty(property, condition) assert(!((PROPERTIES) & property) || (condition))

/* -DREACH=NAME asserts that the step labelled NAME is never taken, so Spin must find a trace to it. */
#ifndef REACH
#define REACH 0
#endif
#define reachStep(name) assert(REACH != name)

/* Sets of devices, epochs and marks are bit sets. */
#define bitOf(index)            (1 << (index))
#define contains(set, index)    (((set) >> (index)) & 1)
#define countOf(set)            (contains(set, 0) + contains(set, 1) + contains(set, 2) + contains(set, 3) + contains(set, 4))
#define isMajority(count, set)  (2 * (count) > countOf(set))

#define minOf(left, right) ((left) < (right) -> (left) : (right))
#define maxOf(left, right) ((left) > (right) -> (left) : (right))

/* Options of a selection or a loop: one for each device. */
#define forAnyDevice(step)            :: step(0) :: step(1) :: step(2) :: step(3) :: step(4)
#define forAnyDeviceWith(step, value) :: step(0, value) :: step(1, value) :: step(2, value) :: step(3, value) :: step(4, value)
