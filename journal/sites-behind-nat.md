# Sites behind NAT

## Problem

Without `--site`, a site was the /24 of the advertised address. Three camps on 192.168.1.0/24 were one site, and one location held the group's majority for 53 of 200 job IDs. [Gateways](relays-and-gateways.md) need true sites too.

## Options

| Option | Verdict |
| --- | --- |
| The public address | Carrier-grade NAT shares it between camps, and each new address would move shards. |
| A random ID, agreed among the devices that reach each other | Right in the end, but devices that start together are admitted with different IDs, so a camp can hold a majority meanwhile, and each then costs a second view change. Not built. |
| All private addresses that reach each other | Makes one site of a routed 10.x network. |
| A token that starts as a hash of the first public address, and is then merged and split by local reachability | **Chosen.** A camp agrees without a message, one round trip after the start and so before the admission. |

The token travels in `Member.Site`, like a label, so placement needed no change. Devices without a NAT keep their subnet.

- *Merge.* Local neighbors, which use their own private addresses within 20 ms, adopt the token with more members. That covers a device that starts after the public address has changed.
- *Split.* A device that has local neighbors, none of which reaches the site's first gateway locally, derives a new token after 10 s. The simpler test, that the device itself misses a gateway, would split the isolated clients of one access point again and again.
- A token ends with the device's own address, so a laptop that is carried to another camp does not merge the two.

## Result

With the same three camps, no location holds a majority for any of the 200 IDs, checked as soon as the last device is a member. In the simulator, on 40 seeds each, two camps behind one public address split, isolated clients do not, and a new public address changes no entry of the view.

A camp of one device that shares its public address stays in the other camp's site.
