# An invite with a guest's rights

## Problem

An attached device needed the members' invite, so any of 16,000 phones could list and falsify every crew's jobs. `ceres invite --replace`, the remedy for a lost one, locked out all the others.

## Where the rights are enforced

The API enforces a guest's rights above `Node`, and the proxy's seam is below it. There a closure, a publication and a sheet's event are opaque writes.

| Option | Verdict |
| --- | --- |
| Tunnel HTTP to the proxy's API. | Rejected on paper. The outbox and the sender belong to the device, so each handler would need two halves. |
| One forwarded operation for each write of the application. | Rejected on paper. It adds a wire format for each feature, and a second path that the members' tests never run. |
| **The proxy validates the opaque write**, by a rule that each package of the application supplies. | Chosen. An ID without a rule is refused, so a new feature is closed to guests until it has one. The proxy itself writes what others trust, such as the index of closures. |

Three things were missing from the first design:

- A digest is no secret, so a guest that named another crew's blob as its input could read it. It must now prove that it has the content.
- Whoever has the guests' invite can sign a certificate for a member's key. That must not demote the member, so the transport keeps the generations of the two kinds apart.
- Default job IDs derive from the spec, so a guest that ran its own jobs could decide a sheet's conversion for everyone. It runs only its own large inputs, and never a sheet. It still decides the outcome of such a job if it is the first to submit it, until a spot check.

## Renewal

| Option | Verdict |
| --- | --- |
| The administrator signs a renewal key, with which members certify devices. | Rejected on paper. It needs a chain of two certificates in the handshake, and a period in which two keys are valid. |
| The policy lists the enrolled keys. | Each phone would change the view. |
| **A token: the HMAC of the device's key under a secret in the policy.** | Chosen. The device gets it in a pong, and shows it in its handshake. Any member checks it without state, also for a device that was off during the replacement. |

A token gives only a guest's rights, because replacing the members' invite must still end the trust in a lost device whose ID nobody knows. `--lock-out-attached` replaces the secret.

## Clones

A sum is wrongly complete if one copy of a disk says "nothing is queued" for the other. Members notice a clone in the view, which attached devices are not in. Two senders also share their eight digits by chance, with a probability of 5% among 20,000.

Each process of an attached sender now claims the next number under its digits, which is a write-once job ID. Of two copies one loses, and draws a new ID. The tests found two more holes: a proxy asked only one of two live copies, and a device's own sum counted its ID as answered without checking the claim.

**The remaining case cannot be solved by a protocol.** Take two runs. In the first, a device stops and restarts. In the second, its disk is copied in between, and the copy starts out of range and queues a sheet. The mesh receives the same messages in both, so the sum is complete in both or in neither. The copy sees what an original sees after a restart out of range, so it may refuse the sheet only if every such restart does, which would end the outbox. Only state outside the disk separates the runs. So the data directory records the factory addresses of the network adapters, and a disk that finds others becomes a new device, which must register first. Android hides those addresses.
