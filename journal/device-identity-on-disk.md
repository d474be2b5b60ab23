# Which device a data directory is

## Problem

A device ID promises the mesh that the disk behind it remembers its votes and its records. Three ordinary events break that: the store is deleted or damaged while the key file survives, the directory is cloned, and the directory is moved, which looks the same as a clone.

## Where the instance number lives

A device ID is the hash of the key and an instance number.

| Option | Verdict |
| --- | --- |
| In the key file | An empty store beside an intact key file would vote as the old device. Every way to lose the store would need its own check. |
| In the store | Chosen. No store means no instance number, so the device draws a new one. The store also keeps a copy of the key file, and either restores the other without an invite. |

## Recognizing another machine

| Signal | Verdict |
| --- | --- |
| Inode numbers | They change when a backup is restored in place. |
| MAC addresses, or the host name outside Windows | They change with the network or the container. A false alarm on every device after a power loss would replace the whole view at once and lose the majority. |
| Real path, `/etc/machine-id`, board serial number | Chosen. A missed clone is cheaper than a false alarm, because the protocol notices two live processes with one ID. |

A restore in place is now recognized too, with a milder consequence than a new ID; see [one-history.md](one-history.md). Transient machine IDs and changed mount points are in [unusual-hosts.md](unusual-hosts.md).

## A move that looks like a clone

Moving a one-device mesh without `--moved` would make it a new device that no member can ever admit. So the new instance number is written only in the step that installs a view listing it. Until then a restart with `--moved` gets the old ID back.

## Setting a damaged store aside

The first plan renamed only the store. The empty replacement references no blobs, so garbage collection would then delete large outputs of which this might be the last copy. The store and the blobs therefore share the directory `replica/`, which one rename moves.
