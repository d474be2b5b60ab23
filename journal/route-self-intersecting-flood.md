# The middle of a self-intersecting flood was dry

**Found by** a tester who read the source. A trip wholly inside an area that the outline circles twice had a route.

**Cause.** The even-odd rule.

**Fix.** The outer ring has the nonzero winding rule. Holes still invert it.

**Test.** `TestAreaThatARingEnclosesTwiceIsFlooded`. The reference of `TestPolygonsAgainstExhaustiveSearch` had the same wrong rule, and now counts windings.
