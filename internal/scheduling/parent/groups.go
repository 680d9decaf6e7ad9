package parent

import (
	"slices"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A script is told its nodes as it starts, and in a hetjob those of every piece. A node may
// be swapped after go, so go is repeated with the new lists. That can come too late, so each
// script reports which lists it had, and an attempt in which any was wrong counts as lost.

// nameGroups puts a hetjob's nodes into its go.
func (r *runner) nameGroups(w *workflow) { w.row.Groups = r.groupsOf(w, w.runs()) }

// groupsOf returns the nodes of each piece, if w is a hetjob.
func (r *runner) groupsOf(w *workflow, runs []*wire.RunStatus) (groups []*wire.NodeList) {
	if r.task(w, 0).Script.GetHetjob() {
		for _, run := range runs {
			groups = append(groups, nodesOf(run))
		}
	}
	return groups
}

func nodesOf(run *wire.RunStatus) *wire.NodeList {
	return &wire.NodeList{Names: run.GetNodes(), Cpus: run.GetCpus(), WithSlices: run.GetPortion() != 0}
}

// correctGroups takes in any swaps, and has go sent again if there were some.
func (r *runner) correctGroups(w *workflow, runs []*wire.RunStatus) {
	groups := w.groupsNow(runs)
	if slices.Equal(groups, w.row.Groups) {
		return
	}
	w.row.Groups = groups
	r.save(w)
	for _, pt := range w.parts {
		if pt.sent == orderedGo {
			pt.sent = noOrder
		}
	}
}

// groupsNow returns the row's groups, with a new one for each piece whose nodes have changed.
func (w *workflow) groupsNow(runs []*wire.RunStatus) []*wire.NodeList {
	groups := slices.Clone(w.row.Groups)
	for piece, group := range groups {
		if run := runs[piece]; run != nil && run.Nodes != group.Names {
			groups[piece] = nodesOf(run)
		}
	}
	return groups
}

// takesGo reports whether a part is waiting for go, or may need its groups corrected.
func (w *workflow) takesGo(pt *part) bool {
	return pt.ready() || len(w.row.Groups) > 0 && pt.report.GetPhase() == wire.Phase_PHASE_GOING
}

// misinformed returns the first piece whose script was told of a node that the attempt
// no longer has, or -1.
func (w *workflow) misinformed(runs []*wire.RunStatus) int {
	groups := w.groupsNow(runs)
	return slices.IndexFunc(runs, func(run *wire.RunStatus) bool { return toldAmiss(run, groups) })
}

func toldAmiss(run *wire.RunStatus, groups []*wire.NodeList) bool {
	return run.GetTold() != 0 && run.Told != jobspec.DigestOfNodes(run.Nodes, groups)+uint64(run.Swaps)
}
