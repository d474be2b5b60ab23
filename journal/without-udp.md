# Blocked UDP, and port mapping

## Blocked UDP

A camp whose router passed only TCP never joined: 0 of its 48 jobs committed. Now all do.

| Option | Verdict |
| --- | --- |
| A TCP transport beside the UDP one | Duplicates sessions, fragments and priorities. |
| Plain TCP with a length prefix | As simple, but looks like nothing that a firewall knows. |
| The same sealed datagrams as WebSocket messages, with `coder/websocket` | **Chosen.** A stream is a third carrier below the sessions, so routing treats it as a direct path. |

- The TCP port has the mesh port's number, so `--peer` needs no second form. It is opened after the API, which may have been given the same number.
- A successful dial does not prove that UDP is blocked: the contact may have started between the last hello and the dial. So a stream is used only after three more hellos go unanswered, and any UDP answer closes it.
- A device without UDP sends no notices. They would make every open member that it probes declare itself closed. Nor do its local neighbors: one that had joined through it closed all relays, and then found none to dial.
- TLS, port 443 and HTTP proxies are not supported.

## Port mapping

No hole passes between two NATs if one picks random ports, and in the simulator all of their traffic crosses a third site. A gateway therefore asks its router for a port, with `jackpal/go-nat-pmp` and `huin/goupnp`. Tailscale's port mapper also has PCP, but is part of a very large module.

The mapped port is only advertised to other routers. As the device's address in the view, each lost lease would be a view change. It is used only if the router's external address is the one that peers see, which rules out a second NAT.

Both protocols were checked against miniupnpd 2.3.1 in network namespaces. Two camps with random ports had a direct path 3 s (NAT-PMP) and 7 s (UPnP, after NAT-PMP's timeout) after the first device started, and the mapping was gone after the node's exit.
