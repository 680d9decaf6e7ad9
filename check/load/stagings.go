package load

import (
	"fmt"
	"math/rand/v2"

	"tutti/check/record"
)

// stagings submits workflows with a prepare command. Some of those fail, or overrun their time.
func (p *player) stagings(dice *rand.Rand) {
	p.every(dice, 3, func(dice *rand.Rand, n int) {
		ask := &record.Ask{Name: fmt.Sprint("staged", n), Limit: 8, Pieces: []record.Piece{somePiece(dice), somePiece(dice)}}
		sound := &record.Act{Seconds: between(dice, 0.1, 2)}
		ask.Pieces[dice.IntN(2)].Prepare = pick(dice, sound, sound, sound, &record.Act{Seconds: sound.Seconds, Exit: 7}, &record.Act{Seconds: 600})
		p.awaitStart(accepted{ask, p.submit(p.me, record.Go, ask)})
	})
}
