package hosting

// fenced reports whether a guest that a restore has lost may still be running on the link's cluster.
func (l *link) fenced() bool { return l.child.fenced || l.parent.SeeksGuests(l.cluster.Group) }

// FollowFence has a new inventory tell each home, once that is so no longer.
func (h *Host) FollowFence(group int) {
	for _, l := range h.children[group-1].links {
		if l.state == open && l.toldFenced && !l.fenced() {
			l.reopen()
		}
	}
}
