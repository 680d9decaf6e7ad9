package jobspec

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/text/suggest"
)

// nodeLossWords is indexed by a NodeLoss.
var nodeLossWords = []string{"", "requeue", "replace", "continue"}

// ParseNodeLoss reads "requeue", "replace" or "continue".
func ParseNodeLoss(word string) (tuttiv1.NodeLoss, error) {
	if i := slices.Index(nodeLossWords, word); i > 0 {
		return tuttiv1.NodeLoss(i), nil
	}
	return 0, fmt.Errorf("give requeue, replace or continue, not %.40q%s", word, suggest.Hint(word, nodeLossWords[1:]))
}

// NodeLossWord is the inverse of ParseNodeLoss for a checked value. It is empty for one that is not set.
func NodeLossWord(onLoss tuttiv1.NodeLoss) string { return nodeLossWords[onLoss] }

// Outlives reports whether a piece with this setting runs on after the loss of a node.
func Outlives(onLoss tuttiv1.NodeLoss) bool { return onLoss > tuttiv1.NodeLoss_NODE_LOSS_REQUEUE }

// checkNodeLosses refuses the settings that could never take effect.
func checkNodeLosses(s *site.Site, spec *tuttiv1.JobSpec) error {
	for i, piece := range spec.Pieces {
		for n, option := range Options(piece) {
			var err error
			switch onLoss, cluster := cmp.Or(option.OnNodeLoss, piece.OnNodeLoss), s.Cluster(option.Cluster); {
			case onLoss < 0 || int(onLoss) >= len(nodeLossWords):
				err = fmt.Errorf("on_node_loss has the unknown value %d", onLoss)
			case !Outlives(onLoss):
			case cluster != nil && cluster.Slurm != nil:
				err = fmt.Errorf("%s keeps its own Slurm, which can neither add a node to a running job nor move its script, so on_node_loss must be requeue there", cluster.Name)
			case piece.Script.GetHetjob():
				err = errors.New("a hetjob cannot outlive a node: give each piece its own script, in a workflow file")
			case max(option.Nodes, option.MaxNodes) > 1:
			case onLoss == tuttiv1.NodeLoss_NODE_LOSS_CONTINUE:
				err = errors.New("one node leaves none to continue with: set on_node_loss to replace")
			case spec.NoRequeue:
				err = errors.New("to replace its only node would run it a second time, which no_requeue forbids")
			}
			if err != nil {
				return inPiece(spec.Pieces, i, inOption(n, err))
			}
		}
	}
	return nil
}

// CheckRestart refuses a request to restart a piece whose script cannot be started again. Job may be nil.
func CheckRestart(s *site.Site, call *core.Call, job *tuttiv1.Job, request *tuttiv1.SignalRequest, stopping bool) error {
	pieces, why := job.GetSpec().GetPieces(), ""
	if !request.Signal.GetRestart() || request.GetPiece() < 0 || int(request.GetPiece()) >= len(pieces) {
		return nil
	}
	if err := MaySignal(job.Spec.User, call.User, call.Admin); err != nil {
		return err
	}
	switch piece := pieces[request.GetPiece()]; {
	case request.Piece == nil && len(pieces) > 1:
		why = "name one of its pieces"
	case job.Spec.NoRequeue:
		why = "it has no_requeue, so its script runs at most once"
	case slices.ContainsFunc(pieces, func(piece *tuttiv1.Piece) bool { return piece.Script.GetHetjob() }):
		why = "a hetjob's pieces share one script"
	case piece.World:
		why = "the piece's ranks are in one MPI world with those of others"
	case piece.Script == nil:
		why = "the piece has no script"
	case !Remote(piece) && s.Cluster(piece.Cluster).Slurm != nil:
		why = piece.Cluster + " keeps its own Slurm, whose job ends with its script"
	case int(request.GetPiece()) < len(job.Runs) && job.Runs[request.GetPiece()].Ended != 0:
		why = "the piece has ended"
	case stopping:
		why = "the piece is being stopped"
	default:
		return nil
	}
	return connect.Errorf(connect.CodeFailedPrecondition, "job %d cannot have a piece restarted: %s", request.Id, why)
}

// Explains returns the loss to which a script's failure at some time is put down, or nil. Any piece's loss may
// fail any script that does not expect it, and that must cost the job no more than if it had not been outlived.
func Explains(failed int64, runs ...*wire.RunStatus) *wire.End {
	failure := &wire.End{Outcome: wire.Outcome_OUTCOME_FAILED, At: failed}
	for _, run := range runs {
		if loss := run.GetChanges().GetLoss(); loss != nil && Cause(failure, loss) == 1 && failed <= run.Changes.FeltUntil {
			return loss
		}
	}
	return nil
}

// ChangesAfter returns those of a run's events that come after so many, as far as it has kept them.
func ChangesAfter(run *wire.RunStatus, noted uint32) []*tuttiv1.Event {
	count, latest := run.GetChanges().GetCount(), run.GetChanges().GetLatest()
	return latest[len(latest)-min(len(latest), int(max(count, noted)-noted)):]
}

// PlaceOf returns where a piece that has started is.
func PlaceOf(run *wire.RunStatus) *wire.Place {
	return &wire.Place{
		Piece: run.Piece, Version: run.Changes.GetVersion(), Nodes: run.Nodes, Lead: run.Lead, Port: run.Port, Awaits: run.Changes.GetAwaits(),
	}
}

// MergePlaces returns a new list, in order, with the latest word of each piece.
func MergePlaces(known []*wire.Place, news ...*wire.Place) []*wire.Place {
	all := slices.Concat(news, known)
	slices.SortStableFunc(all, func(a, b *wire.Place) int {
		return cmp.Or(cmp.Compare(a.Piece, b.Piece), cmp.Compare(b.Version, a.Version))
	})
	return slices.CompactFunc(all, func(a, b *wire.Place) bool { return a.Piece == b.Piece })
}

// RevisionOf returns a number that rises with any news that is merged into some places.
func RevisionOf(places []*wire.Place) (revision uint32) {
	for _, place := range places {
		revision += 1 + place.Version
	}
	return revision
}
