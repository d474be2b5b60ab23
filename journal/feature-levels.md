# Feature levels, and devices with another release

**Problem.** After [version 3](wire-version-3.md), rules must be able to change without another outage. And devices are upgraded days apart, which the mesh cannot tell from a loss.

## The level

| Option | Verdict |
| --- | --- |
| A version for each pair of devices | Not built. Placement and quorums are rules of a view, not of a pair. |
| A flag for each feature | Not built. Every combination would need tests. |
| A level that rises by itself once all listed members have it | Not built. A camp that is off for a day has left the view, and would return to a mesh that refuses it. Nobody could go back to the earlier release either. |
| **One level, which an administrator raises** | Chosen. A release supports two, so old rules can be deleted one release later. |

Absent members count, because they vote on the next view. The check is repeated when the change is composed, since a device with the earlier release can join while the command waits.

A merge of forks needs the higher level, because that side's records may depend on it. The simple form was to adopt it like a newer invite, and to remove the members that lack it. That can take the quorum from the side that must record the merge. So that side adopts the level only once all of its members have it, and no device moves to a lower one. The price is a stall until those devices are upgraded.

The scenario `level-rise` passed 200 seeds, and fails without either rule. `spec/levels.pml` has 8,203 states. `TestRollingUpgrade` links the same source with a higher level, upgrades 18 nodes in turn and raises the level. Its two variants missed none of 1,186 and 1,105 jobs. Level 2 has no rule of its own yet, so that tests the mechanism and not a real difference.

## Another wire version

An audit upgraded two of seven devices and ran the severe step. It abandoned the five that were still running, with each of the four releases.

The upgraded device needs the old one's ID. A rejection has only an address, and every release checks the version before the mesh, so it may come from another mesh. A hello has the certificate, at the same offsets in all versions. But a member with a majority sends only data, and dropped data of another version silently.

So data of another version now gets a hello. When an earlier version rejects that, it is sent a datagram of its own version that it cannot open, which every release answers with its hello. Both sides then log the reason. Only the later version does that, or two would answer each other forever. A short header was the first candidate for that datagram, but wire version 1 has none.

A hello can be replayed. Someone who has captured one can therefore keep the severe step from abandoning that device, for as long as they repeat it. They cannot make the step abandon one. Authenticating it would need the handshake of each old version.

With this, the audit's case holds for all four releases.

## Admission outside the transport

The transport held the policy and the history, and knew about forks. Relays and devices without a view would have inherited that. It now asks a `Gatekeeper`, carries an opaque statement, and keeps two tables of refusals, which package `admission` interprets when asked.

A device used to add its history to a handshake only after a first rejection. It now always does, for about 12 bytes, so every rejection of a certified device is authenticated, and that state is gone.
