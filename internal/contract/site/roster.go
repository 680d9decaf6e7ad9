package site

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"tutti/internal/text/hostlist"
)

// A Roster records the numbers that a site has given to its nodes, classes and
// agents. Stored rows and running agents refer to them by number, so a number is
// given for good, however the site file is rearranged later.
type Roster struct {
	// FirstHalfLife is the site's.
	FirstHalfLife time.Duration   `toml:"first_half_life,omitempty"`
	Clusters      []ClusterRoster `toml:"cluster"`
	Placements    []Placement     `toml:"placement,omitempty"`
}

// A ClusterRoster lists each kind of thing in the order of its numbers.
type ClusterRoster struct {
	Name string `toml:"name"`
	// Layouts is Cluster.Layouts.
	Layouts []string `toml:"layouts"`
	// Addresses are those that an added cluster's replicas were first given. The
	// other clusters' are in every credential.
	Addresses     []string `toml:"addresses,omitempty"`
	NodesPerAgent int      `toml:"nodes_per_agent,omitempty"`
	// Nodes, Removed and each of Agents is a host list. Nodes has the removed ones too.
	Removed string        `toml:"removed,omitempty"`
	Nodes   string        `toml:"nodes"`
	Agents  []string      `toml:"agents,multiline"`
	Classes []ClassRoster `toml:"class"`
	Drains  []Drain       `toml:"drain,omitempty"`
}

// A Drain is one that some nodes had when they came to a cluster. The first leader to have so many layouts applies it.
// One with no reason names machines whose slices have changed, and passes on any drain of each to all its nodes.
type Drain struct {
	Nodes   string `toml:"nodes"`
	Reason  string `toml:"reason"`
	Layouts int    `toml:"layouts"`
}

// A ClassRoster is a host list, and a description of each of its nodes.
type ClassRoster struct {
	Nodes string `toml:"nodes"`
	Each  string `toml:"each"`
}

// Slices returns, for each node, how many its machine was when the node was last in use.
func (r ClusterRoster) Slices() map[string]int {
	counts := map[string]int{}
	for _, class := range r.Classes {
		names, _ := hostlist.Expand(class.Nodes) // A class may have none.
		count := max(1, parseClass(class.Each).Slices)
		for _, name := range names {
			counts[name] = count
		}
	}
	return counts
}

// Roster returns the site's numbers as they stand.
func (s *Site) Roster() Roster {
	r := Roster{FirstHalfLife: s.FirstHalfLife, Placements: s.placements}
	for _, c := range s.Clusters {
		entry := ClusterRoster{Name: c.Name, Layouts: c.Layouts, NodesPerAgent: c.division.size, Drains: c.Drains}
		if entry.Layouts == nil {
			entry.Layouts = []string{c.Layout()}
		}
		for _, replica := range c.Replicas {
			if c.Added {
				entry.Addresses = append(entry.Addresses, replica.Address)
			}
		}
		var all, removed []string
		byClass, byAgent := make([][]string, len(c.Classes)), make([][]string, len(c.Agents))
		for _, n := range c.Nodes {
			all, byClass[n.Class], byAgent[n.Agent-1] = append(all, n.Name), append(byClass[n.Class], n.Name), append(byAgent[n.Agent-1], n.Name)
			if n.Removed {
				removed = append(removed, n.Name)
			}
		}
		entry.Nodes, entry.Removed = hostlist.Compress(all), hostlist.Compress(removed)
		for i, names := range byClass {
			entry.Classes = append(entry.Classes, ClassRoster{hostlist.Compress(names), c.Classes[i].String()})
		}
		for _, names := range byAgent {
			entry.Agents = append(entry.Agents, hostlist.Compress(names))
		}
		r.Clusters = append(r.Clusters, entry)
	}
	return r
}

// Layout digests what a cluster's stored rows refer to by number.
func (c *Cluster) Layout() string { return layout(c.Classes, c.Nodes) }

func layout(classes []Class, nodes []Node) string {
	hash := sha256.New()
	for _, c := range classes {
		fmt.Fprintln(hash, c.CPUs, c.Memory, c.GPUs, c.GPUType, c.Storage, c.Features)
		if c.Slices > 0 {
			fmt.Fprintln(hash, "slices", c.Slices)
		}
	}
	for _, n := range nodes {
		fmt.Fprintln(hash, n.Name, n.Class, n.Agent)
		if n.Removed {
			fmt.Fprintln(hash, "removed")
		}
	}
	return fmt.Sprintf("%x", hash.Sum(nil)[:8])
}

// Layouts returns each cluster's latest layout, and how many it had before that. Both
// are nil if the site has not been numbered by [Site.Follow].
func (s *Site) Layouts() (latest []string, edits []uint32) {
	for _, c := range s.Clusters {
		if len(c.Layouts) > 0 {
			latest, edits = append(latest, c.Layouts[len(c.Layouts)-1]), append(edits, uint32(len(c.Layouts)-1))
		}
	}
	return latest, edits
}

// Covers reports whether the site is the one that had these layouts, or has come
// from it by changes. If so, every number of that site means the same in this one.
// Edits may be missing, as they are in formats before 5.
func (s *Site) Covers(layouts []string, edits []uint32) bool {
	for i, past := range layouts {
		var before uint32
		if i < len(edits) {
			before = edits[i]
		}
		if i >= len(s.Clusters) || !s.Clusters[i].Had(past, before) {
			return false
		}
	}
	return true
}

// Had reports whether the cluster has had a layout, after at least so many edits. The digest
// alone would not do, since an edit that is undone brings back an earlier one.
func (c *Cluster) Had(layout string, edits uint32) bool {
	return int(edits) < len(c.Layouts) && slices.Contains(c.Layouts[edits:], layout)
}

// Succeed notes what a numbered site must remember of the file under which its rows were saved.
func (s *Site) Succeed(was *Site) {
	if s.FirstHalfLife == 0 && was.Policy.HalfLife != s.Policy.HalfLife {
		s.FirstHalfLife = was.Policy.HalfLife
	}
}
