// Package placement computes, from an agreed view, the group and the interval of every shard.
// Every device derives the same result from the same view, so each rule here is part of the protocol.
//
// view.go applies a decision to a view. rendezvous.go picks each group's members within the limits
// of limits.go, which keep a site from holding a group's majority and a stable member from holding too
// many shards. witness.go lists a member's witnesses (B5), layout.go orders the members for rounds,
// sites.go lists the sites, and site_quota.go applies the site limit to copies outside a group.
package placement
