package hosting

import (
	"cmp"
	"slices"
	"time"
)

// namesakePoll is how often a link that is fenced looks whether it need be any longer.
const namesakePoll = time.Second

// fenced reports whether a guest that a restore has lost may still be running on the link's cluster.
func (l *link) fenced() bool {
	return l.child.fenced || l.parent.SeeksGuests(l.cluster.Group) || slices.ContainsFunc(l.child.links, l.mayBeItsPast)
}

// mayBeItsPast reports whether another link has running guests that may be this home's. A site that is restored into an empty
// folder keeps its name and its jobs, and comes as a new partner while the old one is silent.
func (l *link) mayBeItsPast(other *link) bool {
	if other.number >= l.number || other.presence == present || other.siteName() != l.siteName() {
		return false
	}
	for _, g := range other.guests { //nolint:gocritic // any will do
		if !other.counted || g.bound() != 0 {
			return true
		}
	}
	return false
}

func (o *home) siteName() string {
	return cmp.Or(o.partnership.GetCard().GetSite(), o.partnership.GetName())
}

// FollowFence has a new inventory tell each home, once that is so no longer.
func (h *Host) FollowFence(group int) {
	for _, l := range h.children[group-1].links {
		l.followFence()
	}
}

func (l *link) followFence() {
	switch {
	case l.state != open || !l.toldFenced:
	case l.fenced():
		l.timers.Set(&l.fencePoll, l.env.Now().Add(namesakePoll), l.followFence)
	default:
		l.reopen()
	}
}
