package gen

import (
	"slices"

	"tutti/internal/lab/trace"
)

// SetOnNodeLoss gives that setting to each piece of a trace's workflows that have at least so many nodes in all. It changes
// nothing else, so traces with different settings can be compared. A piece of one node cannot continue, and is replaced.
func SetOnNodeLoss(t *trace.Trace, onLoss string, leastNodes int32) {
	for _, l := range t.Lines {
		var nodes int32
		for _, piece := range l.Pieces {
			nodes += piece.Nodes
		}
		if len(l.Pieces) < 2 || nodes < leastNodes {
			continue
		}
		l.Pieces = slices.Clone(l.Pieces)
		for i := range l.Pieces {
			if l.Pieces[i].OnNodeLoss = onLoss; onLoss == trace.Continue && l.Pieces[i].Nodes == 1 {
				l.Pieces[i].OnNodeLoss = trace.Replace
			}
		}
	}
}
