package load

import (
	"math/rand/v2"
	"slices"

	"tutti/check/record"
)

// talkers send workflows whose two pieces talk through a tunnel.
func (h home) talkers(dice *rand.Rand) {
	h.every(dice, 6, func(dice *rand.Rand, n int) {
		ask := &record.Ask{Limit: record.TalkLimit + 5}
		for _, site := range dice.Perm(len(record.Sites))[:2] {
			ask.Pieces = append(ask.Pieces, h.piece(record.Sites[site], 1, record.Act{Talks: true}))
		}
		h.send("talker", n, ask)
	})
}

// part ends one partnership, while every site has a running and a promised workflow with each other one. They then send one more.
// Those of the two that part would outlast the 30 s in which they must be dead.
func (h home) part() {
	send := func(n int, begin float64) {
		for _, host := range record.PartnersOf(h.name) {
			act := record.Act{Seconds: 5}
			if slices.Contains(record.Sites[:2], host) && slices.Contains(record.Sites[:2], h.name) {
				act.Seconds = 45
			}
			h.send("last"+host, n, &record.Ask{Limit: 50, Begin: begin, Pieces: []record.Piece{h.piece(h.name, 1, act), h.piece(host, 1, act)}})
		}
	}
	send(1, 0)
	send(2, record.Now()+10)
	if record.Sleep(h.living, 3); h.name == record.Sites[0] {
		h.insist(h.me, record.Call{Op: record.End, Via: record.Go})
	}
	send(3, record.Now()+7)
}
