package bridge

import (
	"errors"
	"fmt"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/text/units"
)

// A QOS may let its jobs pass their partition's bounds. So those refuse a piece only once its QOS, and that one's leave, are known.

var (
	errLeaveUnknown = errors.New("Slurm's database has yet to say what its QOS allows") //nolint:staticcheck // It is a name.
	errQOSUnknown   = errors.New("Slurm has yet to say which QOS it gets")              //nolint:staticcheck // As above.
)

func (v *view) awaitsDatabase() bool { return v.Leaves != nil && len(v.Leaves) == 0 }

// withinBounds says which of its partition's a piece would pass.
func (v *view) withinBounds(spec *wire.Part, piece *tuttiv1.Piece) error {
	p := v.partitionOf(piece)
	passed := func(leave Leave) string {
		switch p := p.with(leave); {
		case p.MaxLimit != 0 && limitOf(spec, piece) > p.MaxLimit:
			return "its time limit is over the partition's, which is " + units.FormatDuration(p.MaxLimit)
		case p.MaxNodes != 0 && int(piece.Nodes) > p.MaxNodes:
			return "the partition takes no job of over " + units.Count(p.MaxNodes, "node")
		case int(v.least(piece)) < p.MinNodes:
			return "the partition takes no job of under " + units.Count(p.MinNodes, "node")
		}
		return ""
	}
	if passed(Leave{}) == "" {
		return nil
	}
	qos, shown := v.qoses[jobFor(spec, piece).payer()+spec.User]
	switch why := passed(v.Leaves[qos]); {
	case why == "":
		return nil
	case v.awaitsDatabase():
		return fmt.Errorf("%s, and %w", why, errLeaveUnknown)
	case piece.Qos == "" && !shown && slices.ContainsFunc(inOrder(v.Leaves), func(leave Leave) bool { return passed(leave) == "" }):
		return fmt.Errorf("%s, and %w", why, errQOSUnknown)
	default:
		return Refusal(why)
	}
}
