package fleet

import (
	"fmt"
	"slices"
)

// Warnings says which nodes are out of use, and why. The caller must not change the slice.
func (f *Fleet) Warnings() []string {
	if f.warnings != nil {
		return f.warnings
	}
	var failed, unheard, misplaced, unknown []int32
	for i, n := range f.cluster.Nodes {
		switch p := &f.agents[n.Agent-1]; {
		case n.Removed:
		case p.misplaced:
			misplaced = append(misplaced, int32(i))
		case p.state == silent:
			unheard = append(unheard, int32(i))
		case f.pool.nodes[i].down:
			failed = append(failed, int32(i))
		}
	}
	var jobs []uint64
	for i := range f.agents {
		for _, s := range f.agents[i].strays { //nolint:gocritic // sorted below
			if s.going && f.agents[i].state == present {
				unknown, jobs = append(unknown, s.nodes...), append(jobs, s.job)
			}
		}
	}
	slices.Sort(unknown)

	f.warnings = []string{}
	f.warn(failed, "down")
	f.warn(unheard, "no word from the agent")
	f.warn(misplaced, "the agent's site file lists other nodes than the scheduler's")
	if len(jobs) > 0 {
		f.warn(unknown, fmt.Sprintf("busy with jobs that this scheduler does not know, such as %d", slices.Min(jobs)))
	}
	f.warnings = slices.Clip(f.warnings)
	return f.warnings
}

// NoCgroup names the nodes whose agents have said that scripts get no control group there.
func (f *Fleet) NoCgroup() string {
	if f.noCgroup == nil {
		var nodes []int32
		for i, n := range f.cluster.Nodes {
			if !n.Removed && f.agents[n.Agent-1].noCgroup {
				nodes = append(nodes, int32(i))
			}
		}
		f.noCgroup = new(f.shortList(nodes))
	}
	return *f.noCgroup
}

func (f *Fleet) warn(nodes []int32, why string) {
	if len(nodes) > 0 {
		f.warnings = append(f.warnings, f.shortList(nodes)+": "+why)
	}
}

// shortList is a host list that fits in a message.
func (f *Fleet) shortList(nodes []int32) string {
	const longest = 200
	shown, list := len(nodes), f.hostList(nodes)
	for len(list) > longest && shown > 1 {
		shown /= 2
		list = f.hostList(nodes[:shown])
	}
	if shown < len(nodes) {
		list += fmt.Sprintf(" and %d more", len(nodes)-shown)
	}
	return list
}
