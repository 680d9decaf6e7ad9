package gen

import (
	"fmt"
	"strings"

	"tutti/internal/contract/site"
	"tutti/internal/lab/trace"
)

// A Profile sums up a trace, so that a user can tell whether it is the load that
// they meant.
type Profile struct {
	Backlog, Jobs, Workflows, Wide int
	Lines                          map[trace.Kind]int
	// WorkflowHours is the mean node-hours of the workflows after zero.
	WorkflowHours float64
	// Offered is the work that arrives after zero, as a share of each cluster's capacity.
	Offered []float64
	names   []string
}

// Describe returns a trace's profile.
func Describe(s *site.Site, t *trace.Trace) Profile {
	p := Profile{Lines: map[trace.Kind]int{}, Offered: make([]float64, len(s.Clusters)), names: s.ClusterNames()}
	backlog, timed := t.Split()
	p.Backlog = len(backlog)
	for _, l := range timed {
		p.Lines[l.Kind()]++
		nodes := 0
		for _, piece := range l.Pieces {
			c := s.Cluster(piece.Cluster)
			p.Offered[c.Group-1] += l.NodeSeconds(piece) / float64(len(c.Nodes)) / t.Stop
			nodes += int(piece.Nodes)
		}
		if len(l.Pieces) == 1 {
			p.Jobs++
		} else if len(l.Pieces) > 1 {
			p.Workflows++
			p.WorkflowHours += float64(nodes) * min(*l.Runtime, l.Limit) / 3600
			if nodes >= trace.WideNodes {
				p.Wide++
			}
		}
	}
	p.WorkflowHours /= float64(max(p.Workflows, 1))
	return p
}

func (p Profile) String() string {
	const most = 6
	var loads []string
	for i, load := range p.Offered[:min(most, len(p.Offered))] {
		loads = append(loads, fmt.Sprintf("%s %.0f%%", p.names[i], 100*load))
	}
	if len(p.Offered) > most {
		loads = append(loads, "...")
	}
	return fmt.Sprintf("A backlog of %d, then %d jobs and %d workflows (%d wide, %.3g node-hours on average).\n"+
		"%d cancels, %d queries, %d node failures and %d process faults.\nWork offered: %s.",
		p.Backlog, p.Jobs, p.Workflows, p.Wide, p.WorkflowHours,
		p.Lines[trace.KindCancel], p.Lines[trace.KindStatus]+p.Lines[trace.KindQueue],
		p.Lines[trace.KindNodeDown], p.Lines[trace.KindFault], strings.Join(loads, ", "))
}
