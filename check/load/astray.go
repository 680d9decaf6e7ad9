package load

import (
	"fmt"
	"math/rand/v2"

	"tutti/check/record"
)

// astray submits jobs whose working folder is on no node. Each makes a sound machine fail a launch.
func (p *player) astray(dice *rand.Rand) {
	p.every(dice, 5, func(dice *rand.Rand, n int) {
		piece := record.Piece{Cluster: pick(dice, record.Crowd...), Nodes: 1, Act: &record.Act{}}
		ask := &record.Ask{Name: fmt.Sprint("astray", n), Limit: 8, NoFolder: true, Pieces: []record.Piece{piece}}
		p.submit(p.me, record.Go, ask)
	})
}
