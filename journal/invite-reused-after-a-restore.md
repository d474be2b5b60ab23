# `invite --replace` repeated a stolen invite after a restore

**Found by** an independent test of the operator's tools. The invite was replaced twice after the backups. On the restored mesh, the next replacement printed the first of these again, and a stolen device joined with it.

**Cause.** An invite derives from its generation, a replacement added 1, and every higher generation admits devices too.

**Fix.** Once a mesh has had a recovery, a replacement uses the seconds since 2026 on the node's clock, or adds 1,000 if that clock is over a minute behind the generation. The first version always added 1,000. An independent test of it showed that two quick replacements then ran ahead of the clock, and outlasted a restore within 1,000 s. The node names the value in `next_invite_generation`, and still accepts the current one plus 1. Nodes of 0.2.0 apply any higher generation.

**Open.** A command or node of 0.2.0 adds 1. So does a mesh that has never had a recovery, such as one of whole disk images (`TestKnownBugRestoredImagesReuseAnInviteGeneration`). Using the clock in every mesh was not tried; it changes how two sides of a fork compare their invites. If the lost views had a recovery too, the clock must not be behind the one that they used.

**Tests.** `TestReplacementAfterARestoreEndsTheInvitesOfTheLostViews`, `TestNextInviteGenerationSkipsLostGenerationsAfterARecovery`.
