package load

import (
	"fmt"
	"math/rand/v2"

	"tutti/check/record"
)

// chains submits jobs that ask for their own requeue and then exit. Some have a partner that uses all of a long grace.
func (p *player) chains(dice *rand.Rand) {
	p.every(dice, 5, func(dice *rand.Rand, n int) {
		ask := &record.Ask{Name: fmt.Sprint("chained", n), Limit: 20, Grace: 9, Pieces: []record.Piece{somePiece(dice)}}
		ask.Pieces[0].Act = &record.Act{Seconds: between(dice, 0.5, 2), Exit: pick(dice, 0, 0, 3), Chained: true}
		if chance(dice, 50) {
			ask.Pieces = append(ask.Pieces, somePiece(dice))
			ask.Pieces[1].Act = &record.Act{Seconds: 16, Again: 1, Stubborn: true}
		}
		p.awaitStart(accepted{ask, p.submit(p.me, record.Go, ask)})
	})
}
