# `ceres leave` took the last copy of outputs

**Found by** three independent tests: of histories, of the protocol and of storage.

**Symptom.** Soon after other devices had joined, or with a convoy leaving, every `leave` exited with 0, and up to 92 of 150 committed outputs were then on no remaining device. With `--group-size 1` the device's shards were blocked. With small disks on the joiners, all nodes reported `ready` and no problem first.

**Cause.** `leave` asked for a majority of voters, with the device itself among them. A member votes before it has the outputs, and a device outside the view offered nothing.

**Fix.** Rule C8. For every shard that the device holds or has kept, a majority of the group's other members must vote, have read their blobs, and lack none that this device has. That is required before the view changes, so that a device whose data fits nowhere stays a member, and again of the new groups afterwards. The second round makes concurrent departures safe: whoever approves and then leaves owes the same proof. It runs in the core, so it outlasts the request, and a repeated request reports it. `status` has `leaving` and `outputs_missing`.

A check before the view change alone was rejected: a group of one has no other member, and two devices could each rely on the other.

**Other ways out.** SIGTERM and `embedded.Node.Leave` stop a device that keeps its data and its share of the field size, and cannot wait for minutes. `resize` removes only devices that are silent already. A revocation must not wait for the device that it shuts out. None of them deletes a copy; the field guide now says to run `leave` first on a device that works.

**Tests.** `TestConcurrentDeparturesLoseNoOutput`, `TestDepartureHandsOverGroupsOfOne`, `TestDeviceStaysIfTheOthersCannotStoreItsOutputs`, `TestLeaveWaitsForShardsBeforeAndAfterTheViewChange`, `TestLeaveHandsOverTheOnlyCopyOfOutputs`.

**Cost.** `leave` takes as long as the copying. Members of the previous release do not answer the query for shards with blobs, so `leave` waits until a majority of those groups is upgraded.
