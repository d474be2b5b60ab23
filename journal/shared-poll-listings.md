# An open route listed the mesh every 2 s after a fork

**Found by** an independent test of the web page. It was read from the code.

**Cause.** After a fork or a severe recovery step, each `GET /v1/shared` lists the mesh, and an open route repeats that request.

**Fix.** The page sets `poll=true`. All such requests to a node share one listing for a minute, or 20 times its duration, and still read the latest version of each name.

**Test.** `TestPollsAfterAForkShareOneListing`.

**Cost.** An open route learns that much later of a name or conflict that only a returning device had. Submit and `ceres shared` list as before.
