# A radius in kilometres was read as metres

**Found by** an independent test of the third set of fixes to the built-in programs. A route passed 200 m from a flooded area with `"radius": 0.35, "units": "kilometers"`. A Point had the same fault.

**Cause.** The unit was sought only in the radius's own key and value.

**Fix.** A property such as `units` or `buffer_unit` gives the unit of a radius that has none. An area's kilometres are converted; any other unit above a metre is an error.

**Test.** `TestRadiusUnitInAnotherPropertyIsRead`
