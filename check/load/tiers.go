package load

import (
	"fmt"
	"math/rand/v2"

	"tutti/check/record"
)

// tiers submits workflows of a service that would outlast their limit, and a piece that waits for it.
func (p *player) tiers(dice *rand.Rand) {
	p.every(dice, 4, func(dice *rand.Rand, n int) {
		service := record.Piece{Cluster: pick(dice, record.Crowd...), Nodes: 1, Act: &record.Act{Seconds: 600}, Service: true, ReadyAfter: 2}
		model := record.Piece{Cluster: pick(dice, record.Crowd...), Nodes: 1, Act: &record.Act{Seconds: between(dice, 0.5, 3)}, Waits: true}
		p.submit(p.me, record.Go, &record.Ask{Name: fmt.Sprint("tiers", n), Limit: 20, Pieces: []record.Piece{service, model}})
	})
}
