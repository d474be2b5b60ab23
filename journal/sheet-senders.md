# A sum waits for senders, and no device chooses the day

## Problem

Any device could queue a sheet, so a sum surveyed all members. Among thousands some are always off, and the only way to a complete sum was an acceptance that covered every device that had sent nothing. One tap, or a `resize`, then hid a later delivery. The survey also put knowledge of sheets into the protocol, and could never reach a device that is attached to a member without being one.

The mesh also stored a current day, which any node advanced. A device whose clock or time zone was ahead opened tomorrow for all others, and on Android every node used UTC.

## Decision

A device may queue sheets only while sums wait for it. It registers by an event, and once a day has ended and its outbox is empty, declares that day finished by another. An acceptance names devices, with the absence and the sheets that it covers. `leave` durably stops the queueing before it retires the device.

| Option | Verdict |
| --- | --- |
| Events alone | Today is never complete, because nobody can have finished it. And a correction that is queued for a finished day goes unnoticed although its device is in range. |
| Registration for every device | In a camp of five, a phone that was cut off before its first sheet could not queue it. So sums wait for all devices of a mesh of up to 64, and those of up to 32 may queue unregistered. The gap allows for a view that has grown since the cut. |
| Keeping the survey | It is replaced by a query whose text the protocol does not read. A device that answers "nothing unsent" is settled for that sum; one that no query reaches is settled by its events. |

A listing is no snapshot: it can have a declaration, and lack a sheet that was saved before it in a shard that was read earlier. So a declaration counts only if an earlier listing has found it, and the sum lists again when it meets a new one.

An acceptance first ended only with the view's record of the absence. A device that had just gone off, or that a resize had removed, has none, so its next absence was covered too. The acceptance now names its registration and leaves a hint, on which the returning device registers anew. An attached sender first read that hint every 15 s, because it answered no query and could be accepted while it was connected. Its proxy now [passes the query on](attached-devices.md#sums-ask-attached-senders).

`resize` removes missing devices from the view. The node therefore records the members of a small mesh as an event first.

The stored day is gone. A node uses its own date while most members agree with it by the same query, and otherwise asks. It reads its time zone again for each sheet, from the system property on Android.

The page guessed from the duration of earlier requests whether a sum was fresh, and three stalls in a row defeated that. A sum now carries the time as of which it holds, and the page prints it.
