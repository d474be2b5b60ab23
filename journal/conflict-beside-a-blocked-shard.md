# A blocked shard hid the conflict of a returning device

**Found by** a review of the code, and reproduced with a unit test only.

**Symptom.** A device returned after a merge with a competing version of a shared file, while any shard was blocked. Running devices went on reading the winner's version unasked for as long as the shard stayed blocked.

**Cause.** `RunMerges` discarded a listing that lacked a blocked shard, and stopped at a superseded version whose record belongs in one. A new process merges such a partial listing, but cannot see a record in the blocked shard.

**Fix.** `RunMerges` merges the partial listing, and repeats it. If a superseded version cannot be recorded, it stores the conflict directly.

**Test.** `TestLateDeviceStoresItsConflictBesideABlockedShard`.

**Cost.** If the blocked shard hides the last of several versions of the losing side, an earlier one can raise a conflict that has been resolved. Another publication ends it.
