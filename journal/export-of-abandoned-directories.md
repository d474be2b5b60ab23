# An export from abandoned directories claimed to be complete

Found by an independent test of the operator's tools. Two of four devices were abandoned, returned, and reported `abandoned`. An export from their directories exited with 0, with 20 of 40 jobs.

An abandoned device does not install the recovery's view, and the export read only views. It now reads the file `abandoned` too. If the latest view does not abandon that device, a later view exists, and every shard reports `later_view_possible`.

`TestExportOfAbandonedDirectoriesIsIncomplete` in `cmd/ceres` shows it.
