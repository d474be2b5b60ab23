# table.init trapped on an externref segment

The developer, reading wazero's instantiation for the other segment bugs, found that a valid `table.init` trapped.

**Cause.** wazero creates passive segments only for `funcref`.

**Fix.** All elements are null, so check the range against an added global and use `table.fill`. [translation.md](translation.md) has the method and its cost.

**Test.** `TestMiscompiledInstructions`, case `table.init`.
