# A running command never reached its node after a token revocation

**Found** by an independent test of the fixes to the clients. `export --follow` stopped writing once `api-token` had been deleted and the node restarted.

**Cause.** `client.Open` read the token once. The command line had hidden that by reopening its client, until that workaround was removed.

**Fix.** The dialer reads the token for each connection. A request whose header was set before the change is sent again after its 401. Python already read both files each time.

**Test.** `TestOpenedClientFollowsNodeToAnotherPort`.
