# `doctor` and `recover` named wrong remedies

Found by an independent test of the operator's tools.

- A mesh whose directories were all restored at other paths needs `--moved`. The hint was dropped as soon as any peer answered, which the other copies did. It now stays until a view admits the device, and `ceres recover` gives it when no member answers.
- For a damaged or missing `device-key`, `ceres doctor` advised a new directory or `ceres init`, because it read only that file. If a store exists, it now advises the restart that restores the key.

`cmd/ceres/remedies_test.go` shows both.
