# Saved outputs missed 60 s behind a shared backhaul

**Found by** the simulator's search, seed 1305017634 at `ff65e67`.

**Cause.** Each worker budgeted the backhaul as its own. A group's chain also ignored sites, so one blob could cross a backhaul several times.

**Fix.** In a mesh with sites, a worker divides its budget for saved outputs by the workers at its site. A member prefers sources at its own site among its predecessors and the origin.

**Cost.** At a large site, jobs with blob outputs mostly commit without being saved first.

**Test.** `TestWorkersOfOneSiteShareItsBudgetForSavedOutputs`.
