package load

import (
	"fmt"
	"math/rand/v2"

	"tutti/check/record"
)

const halfOfGPUs = record.GPUNodes / 2

// emergencies gives half of some clusters' GPUs to a preemptible job that uses all its grace, and then asks urgently for more than the other half.
func (p *player) emergencies(dice *rand.Rand) {
	for n := 1; record.Sleep(p.playing, between(dice, 0, 2)); n++ {
		order := dice.Perm(len(record.Crowd))
		victim := &record.Ask{Name: fmt.Sprint("preemptible", n), Limit: 90, Grace: 7, Preemptible: true}
		for i := range 1 + dice.IntN(2) {
			victim.Pieces = append(victim.Pieces, record.Piece{Cluster: record.Crowd[order[i]], Nodes: halfOfGPUs, GPUs: 1, Act: &record.Act{Seconds: 70, Again: 1, Stubborn: true}})
		}
		if p.awaitNodes(accepted{victim, p.submit(p.me, record.Go, victim)}) == nil {
			return
		}
		p.hurry(n, record.Crowd[order[0]], record.Crowd[order[1+dice.IntN(2)]])
	}
}

// hurry asks urgently for over half of one cluster's GPUs, and one of another's.
func (p *player) hurry(n int, wide, narrow string) {
	act := &record.Act{Seconds: 1}
	urgent := &record.Ask{Name: fmt.Sprint("urgent", n), Account: record.OnShift, Limit: 8, Urgent: true, Pieces: []record.Piece{
		{Cluster: wide, Nodes: halfOfGPUs + 1, GPUs: 1, Act: act}, {Cluster: narrow, Nodes: 1, GPUs: 1, Act: act},
	}}
	p.awaitStart(accepted{urgent, p.submit(p.me, record.Go, urgent)})
}
