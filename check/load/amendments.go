package load

import (
	"fmt"
	"math/rand/v2"

	"tutti/check/record"
)

// narrowPiece is a piece of one or two nodes, whose script runs for some seconds.
func narrowPiece(dice *rand.Rand, seconds float64) record.Piece {
	return record.Piece{Cluster: pick(dice, record.Crowd...), Nodes: 1 + dice.IntN(2), Act: &record.Act{Seconds: seconds, Stubborn: chance(dice, 20)}}
}

// extensions has an admin lengthen running jobs that would pass their limit. Some would pass the new one too.
func (p *player) extensions(dice *rand.Rand) {
	p.every(dice, 4, func(dice *rand.Rand, n int) {
		ask := &record.Ask{Name: fmt.Sprint("extended", n), Limit: 7}
		for range pick(dice, 1, 2, 2, 3) {
			ask.Pieces = append(ask.Pieces, narrowPiece(dice, pick(dice, 9.0, 9, 20)))
		}
		if job := (accepted{ask, p.submit(p.me, record.Go, ask)}); p.awaitNodes(job) != nil && record.Sleep(p.playing, between(dice, 0, 5)) {
			call := about(record.Extend, record.Go, job)
			call.Limit = 11
			p.insist(p.admin, call)
		}
	})
}

// dismissals cancels the last piece of running workflows. It would outlast the 30 s in which it must be dead.
func (p *player) dismissals(dice *rand.Rand) {
	p.every(dice, 6, func(dice *rand.Rand, n int) {
		ask := &record.Ask{Name: fmt.Sprint("dismissed", n), Limit: 45, Pieces: []record.Piece{narrowPiece(dice, 12), narrowPiece(dice, 40)}}
		if job := (accepted{ask, p.submit(p.me, record.Go, ask)}); p.awaitNodes(job) != nil {
			call := about(record.Dismiss, record.Go, job)
			call.Ask = ask
			p.insist(p.me, call)
		}
	})
}

// exclusions submits jobs that must keep off every fourth node.
func (p *player) exclusions(dice *rand.Rand) {
	p.every(dice, 4, func(dice *rand.Rand, n int) {
		piece := narrowPiece(dice, 1)
		for i, node := range record.NodesOf(piece.Cluster) {
			if i%4 == n%4 {
				piece.Exclude = append(piece.Exclude, node)
			}
		}
		p.submit(p.me, record.Go, &record.Ask{Name: fmt.Sprint("choosy", n), Limit: 8, Pieces: []record.Piece{piece}})
	})
}
