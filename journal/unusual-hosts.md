# Unusual hosts and slow clients

Five scripts showed a node that stopped, or stopped serving, because of its host: a read-only root, exFAT, a limit of 1,024 open files, a crash under systemd, and four interrupted uploads.

## Identity on a read-only root

systemd generates `/etc/machine-id` at each boot there. Every restart was therefore a new device, and after a power cut three of three never formed their mesh again. Another mount point did the same, and so did a path in Latin-1, because the JSON of the record replaced its bytes.

| Option | Verdict |
| --- | --- |
| Drop the machine ID, now that the stamp recognizes copies | An image has the original's stamp. A regenerated machine ID is the only sign of one on a laptop. |
| Trust the ID once it has survived a reboot | A card is usually imaged after its first boot. |
| Trust it if the file is older than the boot | A Raspberry Pi has no clock. |
| Ignore it if the file is a mount point, or lies on tmpfs, ramfs or an overlay | Chosen. Such an ID changes between boots as it does between machines, so it says nothing. |

The path had stood for "these are other files", which the stamp now says directly. So a changed path alone is a move. A snapshot or a mounted image has the same stamp, which is why the record keeps the old path: if the same device key is still there, in another directory, this one is the copy.

The old location string stays as the first test. A directory of 0.1.0 has nothing else, and is judged exactly as before.

The price is on file systems without birth times, such as exFAT through FUSE. A copy whose original is gone now passes as a move on the same machine, as a restore in place there always did. The first design kept the path rule for them, but that is the USB drive whose mount point changes.

kong also replaced invalid UTF-8 in `CERES_DATA_DIR`, so the node silently made a sibling directory. That was found only by running the case through the variable. The path now keeps its bytes, unless that sibling exists.

## False alarms of the stamp

| Case | Finding |
| --- | --- |
| ext4 with and without birth times and exFAT through FUSE, remounted; `chown -R` on ext4 | None, run on loop devices |
| Kernel exFAT | Not run: the kernel lacked the driver. Its source sets the cached birth time from a second reading of the clock, after it has written the first, so a remount may change it by a tick of 10 ms. |
| vfat | Not run either. It stores local time, so the value shifts with the mount's zone. |
| Overlay, stamp in the upper layer | None, also after `chown -R` |
| Overlay, stamp in the lower layer | The opposite fault: it passes as current at every boot, although an upper layer in memory has forgotten all writes. |

Two times that are both multiples of 10 ms are now equal within 50 ms, give or take whole quarters of an hour. That misses about one copy in 8,000 made within 26 hours (calculated).

The stamp is opened for writing before it is read, which copies it up and changes its birth time. The first start on a new overlay cannot be told from the tenth, so it counts as restored too.

## Open files

The API allowed 2,304 connections whatever the limit was. At 1,024, pebble could not create a table and the node exited.

A budget alone cannot be exact: blob transfers have bounds of their own, an embedding program opens files, and the system's table can fill. Retrying alone would let clients starve the store. So there are both: shares of the limit, and a store that waits up to 30 s for a descriptor.

Three nodes ran 40 clients with 200 KB jobs, while one had 50 more stalled uploads than its limit. One run each:

| Limit | Jobs committed | Refused as overloaded | "Too many open files" in logs | `status` on that node answered after |
| --- | --- | --- | --- | --- |
| 1,024 | 6,960 | 0 | 0 | 28 s |
| 256 | 8,202 | 0 | 0 | 33 s |
| 64 | 13,378 | 530 | 1 | 50 s |

The wait is the listen backlog, which drains by one table of connections per 5 s.

## Stalled clients

An upload held one of four validation slots while it was read. The same kind of fault was in five more resources: the job requests, the two budgets for bodies, the HTTPS connections, which were never replaced, and the connection table. A request without a token could hold that for 3 minutes, because net/http reads a small unread body before it answers.

| Option | Verdict |
| --- | --- |
| Read programs into the 32 MiB for bodies | About ten simultaneous uploads of `tally` would be refused, where they had queued. |
| A short timeout for every body | Fails a phone that returns after 20 s and was in nobody's way. |
| Programs go to a temporary file, and stalled connections close when another client is refused or waits | Chosen. |

A stall is measured below TLS, as time blocked in reads of a body or in writes, so it also covers discarded bodies, unread responses and a trickle. `BenchmarkSubmit` has one allocation more, and took 35 to 54 µs against 52 to 57 on a noisy machine. Installing `tally` again took a median of 49 to 53 ms against 44 to 53 (three runs each).

## Crashes under systemd

The unit treated exit code 2 as final, and the Go runtime uses it for a panic. `GOTRACEBACK=crash` would end with a signal instead, and leave core files that hold the keys. The unit now restarts after every exit. A missing invite then repeats in the log every 2 s, and the node joins as soon as the file is there.

## The shares of the limit of open files

| Limit of open files | Workers, at most | API connections |
| --- | --- | --- |
| 256 | 8 | 48 |
| 1,024 | 32 | 192 |
| 4,096 | 128 | 1,536 |
| 6,000 or more | A 32nd of the limit | 2,304 |
