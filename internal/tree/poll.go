package tree

// PollDirectly sends the call, without relays, to every member that has not replied. When
// most members are dead, so are most relays, and their subtrees would look dead too.
func (r *Round) PollDirectly() {
	for subtree, votes := range r.votes {
		r.tree.sendToMembers(subtree, r.getAudienceMask(subtree)&^votes.Present, &r.request)
	}
}
