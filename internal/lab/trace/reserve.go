package trace

import (
	"errors"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

// Reserving has the keys of a line that adds a reservation, with the line's user, account, begin and for. With Remove it drops it.
type Reserving struct {
	Reserve string  `json:"reserve,omitempty"`
	Room    []Piece `json:"room,omitempty"`
	Every   float64 `json:"every,omitempty"`
	Times   uint32  `json:"times,omitempty"`
}

// ReserveRequest returns a line's.
func (l *Line) ReserveRequest(zero core.Time, key string) *tuttiv1.ReserveRequest {
	if l.Remove {
		return &tuttiv1.ReserveRequest{Key: key, Change: &tuttiv1.ReserveRequest_Remove{Remove: l.Reserve}}
	}
	r := &tuttiv1.Reservation{Name: l.Reserve, User: l.User, Account: l.Account, Begin: zero.Seconds() + *l.Begin, Length: l.For, Period: l.Every, Times: l.Times}
	for _, piece := range l.Room {
		r.Pieces = append(r.Pieces, piece.Spec())
	}
	return &tuttiv1.ReserveRequest{Key: key, Change: &tuttiv1.ReserveRequest_Add{Add: r}}
}

func (c *checker) reserving(l *Line) error {
	switch {
	case len(c.site.Facilities) > 0:
		return errors.New("a trace of several facilities cannot have reservations")
	case l.User == "":
		return errors.New(`a line with "reserve" needs a "user"`)
	case !l.Remove && (l.Begin == nil || l.For <= 0 || len(l.Room) == 0):
		return errors.New(`a reservation needs "room", "begin" and a "for" above 0`)
	}
	return c.pieces(l.Room)
}
