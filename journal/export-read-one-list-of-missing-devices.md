# An export took the missing devices from one directory

**Found by** an independent test of upgrades. An export from all running devices' directories was complete at 1 of 101 kg, while every live sum exited with 10. The order of the paths decided.

**Cause.** A device that had its snapshot from 0.2.0 starts with an empty list of [missing devices](missing-devices.md). The live sum asks every member for its count, but the export read one view.

**Fix.** It takes the union over the directories that have one of the last two views. My first version included departed devices' directories, and an independent test showed that these list devices that have returned and left since.

**Tests.** `TestMissingDevicesOfEveryCurrentDirectoryCount`, `TestMissingDevicesOfADepartedDirectoryDoNotCount`.
