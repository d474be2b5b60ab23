# One order for the administrator's commands

**Problem.** Three wrong answers had one cause: the only record of what the administrator had done was the view, which a restore rolls back and a fork splits.

- Restored disk images [handed out a stolen invite again](invite-reused-after-a-restore.md).
- A restored mesh [forgot its revocations](revocations-after-a-restore.md).
- Two sides that had [shut each other out](refused-forks.md) both went on committing.

The earlier entries call the last two unavoidable. They overlooked that one key signs every command, and that the key can remember.

## The record

Each command gets a generation above the node's clock, the view's last and the last in a file beside the key. The file also has the latest invite generation and all revoked keys, and `recover` repeats what the view lacks.

| Option | Why not |
| --- | --- |
| The clock alone | One line, but field devices boot in 1970, and one replacement under a clock of 2090 outlasts every later one |
| A random part in the invite | It stops the reuse, but not the lost invite: every higher generation admits devices |
| The record inside the key file | It would rewrite the one irreplaceable file at each command, often on a FAT stick |
| Refusing a command if the record cannot be written | A revocation is urgent, and a write-protected stick is reasonable. The command warns. |
| Repeating lost commands within every command | A repeated revocation can be refused (V2), which would block the new one. They only warn. |

The record only grows, and also takes in each policy that a command sees, which covers earlier releases and copies of the key. A generation is reserved before the command is sent. Its content is added afterwards, unless the node has refused it.

## Two sides

The side with the later command must be able to prove that to the other, and a stolen device must not.

| Option | Why not |
| --- | --- |
| Sign the command's number, and show it in refusals | Refusals are not encrypted, so a stolen device could replay it |
| Sign a Merkle root of the retained keys | It covers every member, but needs a new handshake field with 12 hashes, in a reply that anyone can draw |
| Give members the signing key of that generation | A stolen member would hold an invite |
| Certify all members again | 172 bytes each in the policy, 690 KB at 4,000 |
| Certify up to 32 members again (chosen) | At most 5.5 KB, and no change to the handshake |

A certificate already is a signed, ordered statement about one key. So a revocation too derives the invite of its generation, certifies members with it, and never shows it. A refusal counts if its sender's certificate is later than this side's last command. A device that is stolen afterwards is revoked by a later command still. Silent members get no certificate, and neither do those that the record lists as shut out, except the node that the administrator is using.

**Limits.** Above 32 members, one of the 32 must be in range. Two copies of the key have separate records, and are ordered only by the clocks. If two sides have revoked each other's devices, the earlier one stops, and its jobs can only be exported.

**Checks.** `TestSidesThatShutEachOtherOutCommitOneOutcome` (both commands, in both orders), `TestRevocationOutlastsTheRestoreOfAllDevices`, `TestRestoredImagesReuseNoInviteAndRegainTheReplacement` and `TestRevokedDeviceProvesAnExclusionOnlyWithALaterCertificate`. The simulator has no certificates, so it does not cover these rules.
