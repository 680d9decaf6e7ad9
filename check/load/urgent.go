package load

import (
	"fmt"
	"math/rand/v2"

	"tutti/check/record"
)

// emergencies gives half of some clusters' GPUs to a preemptible job that uses all its grace, and then asks urgently for more than the other half.
func (p *player) emergencies(dice *rand.Rand) {
	const half = 6
	for n := 1; record.Sleep(p.playing, between(dice, 0, 2)); n++ {
		order := dice.Perm(len(record.Crowd))
		piece := func(i, nodes int, act record.Act) record.Piece {
			return record.Piece{Cluster: record.Crowd[order[i]], Nodes: nodes, GPUs: 1, Act: &act}
		}
		victim := &record.Ask{Name: fmt.Sprint("preemptible", n), Limit: 90, Grace: 7, Preemptible: true}
		for i := range 1 + dice.IntN(2) {
			victim.Pieces = append(victim.Pieces, piece(i, half, record.Act{Seconds: 70, Again: 1, Stubborn: true}))
		}
		if p.awaitNodes(accepted{victim, p.submit(p.me, record.Go, victim)}) == nil {
			return
		}
		urgent := &record.Ask{Name: fmt.Sprint("urgent", n), Account: record.OnShift, Limit: 8, Urgent: true, Pieces: []record.Piece{
			piece(0, half+1, record.Act{Seconds: 1}), piece(1+dice.IntN(2), 1, record.Act{Seconds: 1}),
		}}
		p.awaitStart(accepted{urgent, p.submit(p.me, record.Go, urgent)})
	}
}
