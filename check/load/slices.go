package load

import (
	"fmt"
	"math/rand/v2"

	"tutti/check/record"
)

// slices submits jobs of one CPU. They have no script, so they need no machine that can confine one.
func (p *player) slices(dice *rand.Rand) {
	p.every(dice, 1.5, func(dice *rand.Rand, n int) {
		piece := record.Piece{Cluster: record.Sliced, Nodes: pick(dice, 1, 1, 2), Needs: record.Kind{CPUs: 1}, Small: true}
		p.submit(p.me, record.Go, &record.Ask{Name: fmt.Sprint("small", n), Limit: between(dice, 1, 4), Pieces: []record.Piece{piece}})
	})
}
