package explore

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/text/hostlist"
)

// Seeds with this bit have prologs, epilogs and stage-ins, and nodes on which those fail.
const prologSeeds = 1 << 42

// prologLimit is short, so that a hung prolog ends within a seed.
const (
	prologLimit  = 25
	prologLimits = "[[cluster]]\nprolog_limit = '25s'\nepilog_limit = '25s'\n"
)

func (r *run) hasPrologs() bool { return r.seed&prologSeeds != 0 }

// addPrologs gives most clusters a prolog on some or all of their nodes, and some pieces a stage-in.
func (r *run) addPrologs(t *trace.Trace, d dice) *trace.Trace {
	var lines []*trace.Line
	first := -1.0
	for _, line := range t.Lines {
		first = min(first, line.At-1)
		for i := range line.Pieces {
			if d.chance(0.15) {
				line.Pieces[i].PrepareLimit = d.scale(1, 20)
			}
		}
	}
	for _, cluster := range r.site.Clusters {
		var names []string
		for _, node := range cluster.Nodes[:pick(d, 1, len(cluster.Nodes), len(cluster.Nodes))] {
			names = append(names, node.Name)
		}
		draw := func(at float64) *trace.Line {
			most := d.scale(0.1, 12)
			line := &trace.Line{At: at, Prologs: trace.Prologs{Prolog: hostlist.Compress(names), Takes: []float64{most * d.Float64(), most}}}
			if d.chance(0.5) {
				line.Epilog = []float64{0, d.scale(0.1, 8)}
			}
			return line
		}
		if d.chance(0.8) {
			lines = append(lines, draw(first))
		}
		if r.roughness >= oneLoss && d.chance(0.2) {
			lines = append(lines, draw(d.seconds(0, t.Stop)))
		}
	}
	return inOrder(append(lines, t.Lines...), t.Stop)
}

// planAilments has a node or two of each cluster fail its prolog or epilog, or hang.
func (r *run) planAilments(d dice) {
	for _, cluster := range r.site.Clusters {
		for range d.IntN(3) {
			line := &trace.Line{NodeSick: pick(d, cluster.Nodes...).Name, How: pick(d, "prolog", "hang", "epilog", trace.Launch), For: d.scale(1, 200)}
			r.sim.At(pick(d, 0, d.seconds(0, r.trace.Stop)), func() { r.sim.Inject(line) })
		}
	}
}

// resumeUnfit stands for the admin of a site with no health check.
func (r *run) resumeUnfit() {
	for _, cluster := range r.site.Clusters {
		nodes, _ := sim.Ask[*tuttiv1.NodesResponse](r.sim, cluster.Group, &tuttiv1.NodesRequest{}) // The next look asks again.
		for _, set := range nodes.GetSets() {
			if set.Drained && !r.keptUp {
				r.sim.Call(cluster.Group, "admin", &tuttiv1.DrainRequest{Nodes: set.Names, Resume: true}, func(proto.Message, error) {})
			}
		}
	}
}

// checkChores demands that each has ended, that no prolog or epilog failed on a sound node, and that a node whose prolog failed is not prepared again before an admin could resume it.
func (r *run) checkChores(played *record.Record) error {
	for _, c := range played.Chores() {
		if c.End == nil {
			return fmt.Errorf("a chore of %s on %s, begun at %.3f, never ended", c.ID, c.Nodes, c.Start)
		}
	}
	for _, c := range slices.Concat(played.Prepares, played.Epilogs) {
		if !c.OK && !slices.ContainsFunc(played.Faults, func(f record.Fault) bool { return maySpoil(f, c) }) {
			return fmt.Errorf("a chore of %s on %s failed at %.3f, with no fault there: %s", c.ID, c.Nodes, *c.End, c.Reason)
		}
	}
	undisturbed := len(played.Upkeep) == 0 && !slices.ContainsFunc(played.Faults, func(f record.Fault) bool { return f.NodeSick == "" })
	for _, failed := range played.Prepares {
		for _, next := range played.Prepares {
			if undisturbed && !failed.OK && next.Nodes == failed.Nodes && *failed.End <= next.Start && next.Start < r.healedAt {
				return fmt.Errorf("%s had failed a prolog, and was still prepared for %s at %.1f s", next.Nodes, next.ID, next.Start)
			}
		}
	}
	return nil
}

// maySpoil reports whether a fault may have struck a chore's nodes while it ran.
func maySpoil(f record.Fault, c record.Chore) bool {
	struck := strikes(record.Fault{Nodes: cmp.Or(f.Nodes, f.NodeSick, f.NodeDown)}, record.Run{Nodes: c.Nodes}) ||
		f.Fault != "" && (f.Target == "" || f.Target == c.Cluster && f.Who == trace.WholeCluster)
	return struck && f.At <= *c.End+rounding && (f.Forever || c.Start <= f.At+f.For+rounding)
}
