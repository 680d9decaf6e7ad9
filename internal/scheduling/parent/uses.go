package parent

import (
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

// usedByPiece returns each piece's part of used, or nil if none has any.
func (w *workflow) usedByPiece() []float64 {
	used := make([]float64, len(w.spec.Pieces))
	copy(used, w.row.PieceSeconds)
	for piece, run := range w.runs() {
		used[piece] += jobspec.Used(w.spec.Pieces[piece].Nodes, run)
	}
	if slices.Max(used) == 0 {
		return nil
	}
	return used
}

// earlierUses returns what each piece used before the current attempt, for the archive.
func (w *workflow) earlierUses() (uses []*tuttiv1.PieceUse) {
	for _, seconds := range w.row.PieceSeconds {
		uses = append(uses, &tuttiv1.PieceUse{NodeSeconds: seconds})
	}
	return uses
}

// ends says which pieces of a running attempt have ended. It is nil until any has.
func (w *workflow) ends() (uses []*tuttiv1.PieceUse) {
	if w.row.State != tuttiv1.State_STATE_RUNNING {
		return nil
	}
	for _, run := range w.runs() {
		uses = append(uses, &tuttiv1.PieceUse{Ended: core.Time(run.GetEnded()).Seconds()})
	}
	if !slices.ContainsFunc(uses, func(use *tuttiv1.PieceUse) bool { return use.Ended != 0 }) {
		return nil
	}
	return uses
}

// showsEnds reports whether w's summary is up to date with its pieces' ends.
func (w *workflow) showsEnds() bool {
	return slices.EqualFunc(w.summary.Uses, w.ends(), func(a, b *tuttiv1.PieceUse) bool { return a.Ended == b.Ended })
}

// storedUses returns what each piece of an archived workflow used in its earlier attempts.
// Older versions kept only the sum of those, which is then shared by nodes.
func storedUses(job *tuttiv1.Job) []*tuttiv1.PieceUse {
	uses := make([]*tuttiv1.PieceUse, len(job.Spec.Pieces))
	unassigned, nodes := job.Summary.NodeSeconds, 0.0
	for i, piece := range job.Spec.Pieces {
		uses[i] = &tuttiv1.PieceUse{}
		if i < len(job.Summary.Uses) {
			uses[i].NodeSeconds = job.Summary.Uses[i].NodeSeconds
		}
		unassigned -= uses[i].NodeSeconds
		nodes += float64(piece.Nodes)
	}
	for i, piece := range job.Spec.Pieces {
		uses[i].NodeSeconds += max(0, unassigned) * float64(piece.Nodes) / nodes
	}
	return uses
}

// usedByCluster says where the attempts of a workflow with a choice used their nodes.
func (w *workflow) usedByCluster() []*tuttiv1.ClusterUse {
	if w.menu == nil {
		return nil
	}
	uses := w.row.Earlier
	for piece, run := range w.runs() {
		uses = noteEarlier(uses, piece, w.spec.Pieces[piece].Cluster, jobspec.Used(w.spec.Pieces[piece].Nodes, run))
	}
	return uses
}

// noteEarlier adds to what a piece used on a cluster.
func noteEarlier(uses []*tuttiv1.ClusterUse, piece int, cluster string, nodeSeconds float64) []*tuttiv1.ClusterUse {
	if nodeSeconds == 0 {
		return uses
	}
	uses = slices.Clone(uses)
	i := slices.IndexFunc(uses, func(use *tuttiv1.ClusterUse) bool { return int(use.Piece) == piece && use.Cluster == cluster })
	if i < 0 {
		i, uses = len(uses), append(uses, nil)
	}
	uses[i] = &tuttiv1.ClusterUse{Piece: int32(piece), Cluster: cluster, NodeSeconds: uses[i].GetNodeSeconds() + nodeSeconds}
	return uses
}
