# A Go client never reached its restarted node

**Found** by an independent test of the clients.

**Cause.** `client.Open` read the address once, and by default a node takes a new port at each start.

**Fix.** The dialer reads the address for each connection. The command line's own workaround is gone.

**Test.** `TestOpenedClientFollowsNodeToAnotherPort`.
