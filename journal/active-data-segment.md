# memory.init copied from an active segment

An independent test of the sandbox found that such a module exited with 0 where Node.js traps.

**Cause.** wazero does not drop active segments at instantiation.

**Fix.** Insert `data.drop` before such a `memory.init`. [translation.md](translation.md) has the method and its cost.

**Test.** `TestMiscompiledInstructions`, case `memory.init from an active segment traps`.
