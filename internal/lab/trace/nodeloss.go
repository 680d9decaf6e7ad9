package trace

import (
	"slices"

	"tutti/api/tuttiv1"
)

// The values of a piece's on_node_loss.
const (
	Requeue  = "requeue"
	Replace  = "replace"
	Continue = "continue"
)

// nodeLosses is indexed by the API's numbers.
var nodeLosses = []string{"", Requeue, Replace, Continue}

func nodeLossOf(word string) tuttiv1.NodeLoss {
	return tuttiv1.NodeLoss(slices.Index(nodeLosses, word))
}

// OnNodeLoss returns the setting of a piece that runs on a cluster, or "" if it is requeued. With no
// index, it is that of the first of the job's pieces that may run there and has one.
func OnNodeLoss(pieces []Piece, index *int, cluster string) string {
	for i, piece := range pieces {
		if index != nil && *index != i || piece.OnNodeLoss == "" && piece.Or == nil {
			continue
		}
		for _, option := range piece.Options() {
			if option.Cluster == cluster && (option.OnNodeLoss == Replace || option.OnNodeLoss == Continue) {
				return option.OnNodeLoss
			}
		}
	}
	return ""
}
