# The severe step removed connected members

**Found by** an independent test of the core. Release 0.2.0 has it too.

**Symptom.** The severe step for blocked shards, in a mesh with a majority, removed healthy members and lowered the field size to 6 beside 8 connected devices, or to 8 beside 11. They rejoined within 2 s. No wrong answer was seen, but at a field size of 6 beside 11 devices, which the simulator showed, 4 are a quorum. A partition at that moment was not tried.

**Cause.** Phase 1 ends at a bare majority of running members, and `composeChange` evicted every member whose reply was still on its way. Without such a majority the phase waits briefly, which a slow disk outlasted in 2 of 60 simulated runs with five survivors.

**Fix.** With a running majority, the step evicts only the members that are silent for `EvictionTimeout`, or in the operator's survey and afterwards, as `ceres resize` does. Without one it still evicts at once, but no member that answered the survey. No message has changed.

**Cost.** A member that fails between the survey and the step stays in the field size. A step that an unlisted device delegates carries no survey. With a running majority it therefore waits for `EvictionTimeout`, and without one it can still evict a slow member, which rejoins.

**Tests.** `TestSevereStepOfAMajorityKeepsEveryConnectedMember` and `TestSevereStepOfAMinorityKeepsAMemberThatWasSurveyed`. On 14 real nodes with 8 survivors, the field size stayed at 8 in both runs. Since wire version 3, a delegated step names the members that answered too (`TestDelegatedSevereStepKeepsASurveyedMember`).
