package audit

import (
	"slices"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// serves adds to meets that slices are only for a piece that gives its size, or that no whole machine suits.
func (l *layout) serves(kind record.Kind, piece trace.Piece) bool {
	whole := func(other record.Kind) bool { return other.Slices == 0 && meets(other.Piece, piece) }
	sized := piece.CPUs > 0 || piece.Memory > 0 || piece.GPUs > 0
	return meets(kind.Piece, piece) && (kind.Slices == 0 || !piece.Exclusive && (sized || !slices.ContainsFunc(l.kinds[piece.Cluster], whole)))
}

func (l *layout) hasSlices(cluster string) bool {
	kinds := l.kinds[cluster]
	for i := range kinds {
		if kinds[i].Slices > 0 {
			return true
		}
	}
	return false
}

// mayTake reports whether a kind of node serves any option of a job.
func (l *layout) mayTake(j *job, kind record.Kind) bool {
	return slices.ContainsFunc(j.submit.Pieces, func(piece trace.Piece) bool {
		return slices.ContainsFunc(piece.Options(), func(option trace.Piece) bool { return option.Cluster == kind.Cluster && l.serves(kind, option) })
	})
}

// checkSlices checks that no job which wanted whole machines ran in a slice.
func (h *history) checkSlices(v *Verdict) {
	for i := range h.Runs {
		run := &h.Runs[i]
		if !h.hasSlices(run.Cluster) || !h.byID[run.ID].described() {
			continue
		}
		for k, count := range h.byKind(run.Cluster, expand(run.Nodes)) {
			if j, kind := h.byID[run.ID], h.kinds[run.Cluster][k]; count > 0 && kind.Slices > 0 && !h.mayTake(j, kind) {
				v.blame(j, "ran on %s, where a slice is less than it asked for", run.Nodes)
			}
		}
	}
}

// portions bounds how much of a machine each of a job's nodes counts as. It goes by
// those of an attempt that started whole, and otherwise by any that the job may take.
func (l *layout) portions(cluster string, j *job, a *attempt) (least, most float64) {
	if !l.hasSlices(cluster) {
		return 1, 1
	}
	var nodes []string
	for i := 0; a != nil && !a.short && i < len(a.runs); i++ {
		nodes = append(nodes, expand(a.runs[i].Nodes)...)
	}
	least = 1
	for k, count := range l.byKind(cluster, nodes) {
		if kind := l.kinds[cluster][k]; count > 0 || nodes == nil && l.mayTake(j, kind) {
			portion := 1 / float64(max(1, kind.Slices))
			least, most = min(least, portion), max(most, portion)
		}
	}
	return least, most
}

// spareMachine bounds the slices that a job's hold keeps idle against the loss of a machine.
func (l *layout) spareMachine(cluster string, j *job) (nodes float64) {
	for i := range l.kinds[cluster] {
		if kind := &l.kinds[cluster][i]; kind.Slices > 0 && j.nodesOn(cluster) >= 8 && l.mayTake(j, *kind) {
			nodes = max(nodes, float64(kind.Slices))
		}
	}
	return nodes
}
