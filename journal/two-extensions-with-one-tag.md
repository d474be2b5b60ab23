# Two extensions of the heartbeat had one tag

**Found by** an independent test of both changes, before either was released. Once a device had been removed, every member reported `member_disk_low`. Beside one small disk the view changed every second without end.

**Cause.** The checksum of the missing devices and the device with a low disk were added at the same time, in two packages, and both took the tag 10. Each was read as the other.

**Fix.** The checksum has the tag 11. A new tag now needs a number that no other has.

**Test.** `TestExtensionTagsDoNotCollide`.
