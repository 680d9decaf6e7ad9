package parent

import (
	"time"

	"tutti/internal/contract/core"
)

// mostStarting is how many pieces are promised starts within core.ArmAhead of each other. The schedulers arm
// half as many again in that time, even on crowded cores: see journal/many-starts-at-once.md.
const mostStarting = 40_000

const crowdSetsT = "the schedulers have as many starts just before T as they can make"

// A crowd counts the pieces that are held for a start in each second.
type crowd map[int64]int

// A seat is what one workflow counts for in the crowd.
type seat struct {
	second int64
	pieces int
}

func secondOf(t core.Time) int64 { return int64(t) / int64(time.Second) }

// hasRoom reports whether w may have a start. Its own seat is too far off to count, if it is moving.
func (c crowd) hasRoom(w *workflow, start core.Time) bool { return c.fits(len(w.spec.Pieces), start) }

func (c crowd) fits(pieces int, start core.Time) bool {
	s := secondOf(start)
	return c[s-1]+c[s]+c[s+1]+pieces <= mostStarting
}

// follow comes after any change to the start that w is held for.
func (c crowd) follow(w *workflow) {
	switch {
	case w.phase == holding:
		c.reseat(w, seat{secondOf(w.round.start), len(w.spec.Pieces)})
	case w.decided():
		c.reseat(w, seat{secondOf(w.start()), len(w.spec.Pieces)})
	case w.booked():
		c.reseat(w, seat{secondOf(w.bookedStart()), len(w.spec.Pieces)})
	default:
		c.reseat(w, seat{})
	}
}

func (c crowd) reseat(w *workflow, to seat) {
	if from := w.seat; from != to {
		c.add(from.second, -from.pieces)
		c.add(to.second, to.pieces)
		w.seat = to
	}
}

func (c crowd) add(second int64, pieces int) {
	if c[second] += pieces; c[second] == 0 {
		delete(c, second)
	}
}

// avoid puts a round's start off until there is room for it. A booking and an ordinary job have no later start to take.
func (c crowd) avoid(w *workflow, r *round, o outlook) outlook {
	for o.firm && !w.spec.Book && !w.ordinary() && !c.hasRoom(w, o.start) {
		if o = r.outlook(o.start.Add(core.ArmAhead)); o.firm {
			o.reason = crowdSetsT
		}
	}
	return o
}
