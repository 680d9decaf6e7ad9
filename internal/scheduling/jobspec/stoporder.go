package jobspec

import (
	"slices"

	"tutti/api/tuttiv1"
)

// Pieces stop in the reverse of the order in which they need each other. A piece gets its SIGTERM after the end of
// those that need it, and a service after that of every ordinary piece too. An ordinary piece never waits for a
// service, so there is no circle.

// A StopOrder has, for each piece, a bit for each of those that are stopped before it. It is nil if there are none.
type StopOrder []uint64

// StopOrderOf returns that of a checked spec's pieces.
func StopOrderOf(pieces []*tuttiv1.Piece) StopOrder {
	if !slices.ContainsFunc(pieces, func(piece *tuttiv1.Piece) bool { return piece.Service || len(piece.Needs) > 0 }) {
		return nil
	}
	order := make(StopOrder, len(pieces))
	for first, piece := range pieces {
		needs := Needs(pieces, first)
		for i, other := range pieces {
			if other.Service && !piece.Service || other.Service == piece.Service && slices.Contains(needs, i) {
				order[i] |= 1 << first
			}
		}
	}
	order.joinWorld(pieces)
	return order
}

// joinWorld gives the pieces of an MPI world one turn, since the first to stop ends the others' ranks.
// They do not wait for a piece that waits for any of them.
func (o StopOrder) joinWorld(pieces []*tuttiv1.Piece) {
	var before, later uint64
	for i, piece := range pieces {
		if piece.World {
			before, later = before|o[i], later|1<<i
		}
	}
	for range o {
		for i := range o {
			if o[i]&later != 0 {
				later |= 1 << i
			}
		}
	}
	for i, piece := range pieces {
		if piece.World {
			o[i] |= before &^ later
		}
	}
}

// Due returns the pieces that had to wait for others, and need wait no more. Ended has a bit for each piece that has.
func (o StopOrder) Due(ended uint64) (pieces []int32) {
	for piece, before := range o {
		if before != 0 && before&^ended == 0 {
			pieces = append(pieces, int32(piece))
		}
	}
	return pieces
}

// depth returns the length of the longest chain of pieces that are stopped before one.
func (o StopOrder) depth(piece int32) (depth int32) {
	if o == nil {
		return 0
	}
	for before := o[piece]; before != 0 && int(depth) < len(o); depth++ {
		var earlier uint64
		for i := range o {
			if before&(1<<i) != 0 {
				earlier |= o[i]
			}
		}
		before = earlier
	}
	return depth
}
