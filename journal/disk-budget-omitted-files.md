# The disk budget omitted the outbox

Found by a comparison of the documented promises. `--disk-budget` measured only the store, the blobs and the compiled programs, so the outbox could add 2 GiB. It now counts. `TestDiskBudgetCountsTheOutbox` shows it.

`damaged-*` came on top too: on real nodes, a device with a budget of 128 MiB held 134 MiB after it had copied its shards again. It now counts, with `forked-*` and `superseded/` (`TestDiskBudgetCountsDamagedStores`), and the same device stopped at 79 MiB. These directories can have as many files as the blob store, so they are measured in the background, for at most a hundredth of the time.

**Cost.** A device that was over a third full does not copy everything again until the operator moves the directory away, as on a disk of that size. It reports `outputs_missing`, `disk_low` or `disk_full`, whose remedies name the directory, and resumes without a restart. Outputs that are then short of copies [go to other devices](outputs-on-former-holders.md).
