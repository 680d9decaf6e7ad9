package site

import (
	"cmp"
	"fmt"
	"slices"

	"tutti/internal/contract/core"
)

// A Placement says where the replicas are of a group that has gained or moved some.
type Placement struct {
	Group int `toml:"group"`
	// Number rises with each such change. Processes and clients go by the highest that they have heard of.
	Number    uint32   `toml:"number"`
	Addresses []string `toml:"addresses"`
}

// Placement returns a group's. Its number is 0 if the group is as it was created.
func (s *Site) Placement(group int) Placement {
	if i := slices.IndexFunc(s.placements, func(p Placement) bool { return p.Group == group }); i >= 0 {
		return s.placements[i]
	}
	return Placement{Group: group}
}

// Place records the addresses that a group's replicas now have.
func (s *Site) Place(group int) {
	was, now := s.Placement(group), Placement{Group: group}
	for _, r := range s.Replicas(group) {
		now.Addresses = append(now.Addresses, r.Address)
	}
	if now.Number = was.Number + 1; !slices.Equal(was.Addresses, now.Addresses) {
		s.placements = append(slices.DeleteFunc(slices.Clone(s.placements), func(p Placement) bool { return p.Group == group }), now)
	}
}

// KeepAddresses gives a group's replicas the addresses that they had, where the site file gives none.
func (s *Site) KeepAddresses(group int, had []string) error {
	replicas := s.Replicas(group)
	if len(replicas) < len(had) {
		return fmt.Errorf("%s had %d replicas and now has %d, but a scheduler can only gain replicas", s.GroupName(group), len(had), len(replicas))
	}
	for i, address := range had {
		replicas[i].Address = cmp.Or(replicas[i].Address, address)
	}
	return nil
}

func (s *Site) followPlacements(r Roster) error {
	s.placements = r.Placements
	for _, p := range r.Placements {
		if p.Group < 0 || p.Group > len(r.Clusters) {
			return errDamagedRoster
		}
		if err := s.KeepAddresses(p.Group, p.Addresses); err != nil {
			return err
		}
	}
	return nil
}

// WithRoomToGrow returns the site as a process takes it for talking to others, since it is not restarted when they gain replicas.
// Each group has as many as it ever could, and those that it lacks are simply never reached. Only a replica's own group is left as it is.
func (s *Site) WithRoomToGrow(self core.Addr) *Site {
	roomy := *s
	roomy.asListed = s
	grown := func(group int) []Replica {
		listed := s.Replicas(group)
		if group == self.Group && self.Agent == 0 {
			return listed
		}
		return slices.Concat(listed, make([]Replica, core.MaxReplicas-len(listed)))
	}
	roomy.Parent, roomy.Clusters = grown(core.ParentGroup), slices.Clone(s.Clusters)
	for i, listed := range s.Clusters {
		if self.Group == core.ParentGroup || self.Group == listed.Group {
			cluster := *listed
			cluster.Replicas, roomy.Clusters[i] = grown(listed.Group), &cluster
		}
	}
	return &roomy
}

// ListedReplicas counts those of a group that are in the site file.
func (s *Site) ListedReplicas(group int) int { return len(cmp.Or(s.asListed, s).Replicas(group)) }
