package site

import (
	"cmp"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/text/suggest"
	"tutti/internal/text/tomlfile"
)

// maxFacilities and maxRoundTrip bound what a simulation plays.
const (
	maxFacilities = 64
	maxRoundTrip  = 2 * time.Second
)

// A Facility is some clusters of a site file, which a simulation plays as a site of their own.
type Facility struct {
	Name string
	// Group stands for its parent among the whole file's groups. The first facility's is core.ParentGroup, and
	// those of the others follow the clusters'.
	Group     int
	Clusters  []*Cluster
	RoundTrip time.Duration
}

// Groups counts the clusters and the parents.
func (s *Site) Groups() int { return len(s.Clusters) + max(1, len(s.Facilities)) }

// ParentNames returns "parent", or the facilities' names.
func (s *Site) ParentNames() []string {
	names := []string{s.GroupName(core.ParentGroup)}
	for group := len(s.Clusters) + 1; group < s.Groups(); group++ {
		names = append(names, s.GroupName(group))
	}
	return names
}

// Facility returns the facility with a name, or nil.
func (s *Site) Facility(name string) *Facility {
	return s.findFacility(func(f *Facility) bool { return f.Name == name })
}

// FacilityOf returns the facility that a group is in, or nil.
func (s *Site) FacilityOf(group int) *Facility {
	return s.findFacility(func(f *Facility) bool { return f.Group == group || slices.Contains(f.Clusters, s.Group(group)) })
}

func (s *Site) findFacility(wanted func(*Facility) bool) *Facility {
	if i := slices.IndexFunc(s.Facilities, wanted); i >= 0 {
		return s.Facilities[i]
	}
	return nil
}

// Alone returns a facility as a site of its own, with all the accounts.
func (s *Site) Alone(f *Facility) *Site {
	own := *s
	own.Name, own.Facilities, own.Clusters = f.Name, nil, nil
	for i, c := range f.Clusters {
		renumbered := *c
		renumbered.Group = i + 1
		own.Clusters = append(own.Clusters, &renumbered)
	}
	return &own
}

func (s *Site) readFacilities(top tomlfile.Table) {
	tables := top.Tables("facility")
	if len(tables) > maxFacilities || len(tables)+len(s.Clusters) > core.MaxGroups {
		top.Fail("facility", "a file has at most %d facilities, and %d with its clusters", maxFacilities, core.MaxGroups)
		return
	}
	for i, t := range tables {
		t.Allow("name", "clusters", "round_trip")
		t.Require("name", "clusters")
		f := &Facility{Name: readName(t, "name"), RoundTrip: readSpan(t, "round_trip", 0, 0, maxRoundTrip)}
		if i > 0 {
			f.Group = len(s.Clusters) + i
		}
		if f.Name == ParentName || s.Facility(f.Name) != nil || s.Cluster(f.Name) != nil {
			t.Fail("name", "%q already names a facility, a cluster or the parent", f.Name)
		}
		s.Facilities = append(s.Facilities, f)
		for _, name := range t.Words("clusters") {
			if c := s.Cluster(name); c == nil {
				t.Fail("clusters", "unknown cluster %.80q%s", name, suggest.Hint(name, s.ClusterNames()))
			} else if other := s.FacilityOf(c.Group); other != nil {
				t.Fail("clusters", "the cluster %s is already in %s", name, other.Name)
			} else {
				f.Clusters = append(f.Clusters, c)
			}
		}
		if len(f.Clusters) == 0 {
			t.Fail("clusters", "a facility needs at least one cluster")
		}
		slices.SortFunc(f.Clusters, func(a, b *Cluster) int { return cmp.Compare(a.Group, b.Group) })
	}
	for _, c := range s.Clusters {
		if len(tables) > 0 && s.FacilityOf(c.Group) == nil {
			top.Fail("facility", "the cluster %s is in no facility", c.Name)
		}
	}
}
