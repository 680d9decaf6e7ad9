package siteplan

import (
	"cmp"
)

// isCapped reports whether a waiting job is over its user's cap, with their runs and their jobs of a higher priority or age.
func (s *State) isCapped(j *Job) bool {
	for _, c := range s.Site.Caps(j.User, "") {
		for cluster := range j.Nodes {
			var nodes int32
			for _, other := range s.Jobs {
				order := cmp.Or(cmp.Compare(j.Priority, other.Priority), cmp.Compare(other.Submitted, j.Submitted), cmp.Compare(other.ID, j.ID))
				if other.User == j.User && (other.Stage != Waiting || order <= 0) {
					nodes += other.Nodes[cluster]
				}
			}
			if j.Stage == Waiting && c.Nodes > 0 && int(nodes) > c.Nodes {
				return true
			}
		}
	}
	return false
}
