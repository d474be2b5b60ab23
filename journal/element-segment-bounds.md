# A module ran although an element segment exceeded its table

An independent test of the sandbox found that such a module exited with 0 where Node.js fails.

**Cause.** wazero skips that segment and all later ones. A 32-bit build panics at a negative offset.

**Fix.** Refuse the module as invalid, like the link errors that would fail every run. [translation.md](translation.md) has the method and its cost.

**Test.** `TestElementSegmentMustFitItsTable`.
