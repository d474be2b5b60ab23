# `ceres leave` just after another device's crash stopped the mesh

**Found by** an independent test of the core.

**Symptom.** One of three devices was killed, and a second left 0.5 s later with exit code 0. The view was then one dead and one live device, and could admit nobody.

**Cause.** The probe before leaving counted the departing device as a voter, and the dead one was not evicted yet.

**Fix.** Rule C8 needs replies from a majority of the *other* members before the view changes ([leave-lost-outputs.md](leave-lost-outputs.md)). The command now waits for the eviction, and is then refused.

**Test.** `TestDeviceStaysJustAfterAnotherHasCrashed`.

**Limit.** A crash after those replies acts like one after the departure.
