# Keeping the token from the next owner of the port

After `kill -9`, `api-address` remained, another user listened on its port, and `ceres status` sent that user the owner's token.

| Option | Verdict |
| --- | --- |
| Test the directory's lock, or a PID, before connecting | Leaves a race: the node can die between the test and the request. A long command reconnects much later. |
| A new token at each start | The old token would be worthless, but scripts keep the token across restarts, guest tokens derive from it, and the job's input would still leak. |
| A Unix socket in the data directory | No race, but paths are limited to about 100 bytes, and exFAT cannot hold one. |
| TLS with a pinned certificate | A second listener, and a handshake and encryption on the hot path. |
| A challenge on each connection | Chosen: one more loopback round trip per connection, none per request, and ten lines in Python. |

A proof over the nonce alone would not do: after a restart on another port, the owner of the old port could relay the challenge and then read the token. The proof therefore covers the address that the node published. The socket's own addresses were not used, because they differ across a container's port mapping.

Only addresses from the data directory are verified. An explicit `--api` may be an SSH tunnel, whose address the node does not know.
