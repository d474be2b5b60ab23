// Package placement computes, from an agreed view, the group and the interval of every shard.
// Every device derives the same result from the same view, so each rule here is part of the protocol.
//
// view.go applies a decision to a view. score.go ranks the members by stability, speed, link and disk space.
// rendezvous.go picks each group from that ranking within the limits of limits.go, which keep a site from
// holding a group's majority and a stable member from holding too many shards. site_slots.go confines a
// group to a few sites, which site_weights.go chooses. space.go describes the groups
// that lack members with space (C9). witness.go lists a member's witnesses (B5), layout.go orders the members
// for rounds, and sites.go lists the sites.
package placement
