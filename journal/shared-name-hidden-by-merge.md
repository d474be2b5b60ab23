# After a merge, the list of shared files omitted a name

**Found** by an independent test of the fixes to the clients. Each side of a fork had published a new name.

**Cause.** Both names took the same index in the log of names, and the merge kept one.

**Fix.** Once the mesh has had a fork or a severe step, the list adds the names of all version logs. One repair would not suffice, because a device can return with such a log at any time.

**Test.** `TestListHasNamesOfBothSides`.

**Cost.** In such a mesh each list of names is a listing of the mesh, and needs every shard.
