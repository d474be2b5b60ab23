# `"blocked": true` on a collection was ignored

**Found by** an independent test of the clients, as a lead. The collection's roads stayed open.

**Cause.** Only the words for a flood were read among a collection's members.

**Fix.** A closure, or `"passable": false`, is the same error.

**Test.** `TestBlockedCollectionIsRefused`
