package load

import (
	"fmt"
	"math/rand/v2"

	"tutti/api/tuttiv1"
	"tutti/check/record"
)

// tenants reserves some nodes, and then asks for more than those at once. It does the same under a cap.
func (p *player) tenants(dice *rand.Rand) {
	const name = "standing"
	p.reserve(name)
	p.every(dice, 1, func(dice *rand.Rand, n int) {
		ask := &record.Ask{Name: fmt.Sprint("capped", n), Account: record.Capped, Limit: 8}
		if n%2 == 0 {
			ask.Name, ask.Account, ask.Reservation = fmt.Sprint("tenant", n), record.Reserver, name
		}
		for _, i := range dice.Perm(len(record.Crowd))[:2-n%2*dice.IntN(2)] { // The judge takes a job of one piece for its cluster's own.
			ask.Pieces = append(ask.Pieces, record.Piece{Cluster: record.Crowd[i], Nodes: 1 + dice.IntN(record.Ration), Act: &record.Act{Seconds: 2}})
		}
		p.submit(p.me, record.Go, ask)
	})
}

func (p *player) reserve(name string) {
	p.insist(p.me, record.Call{
		Op: record.Reserve, Via: record.Go, Groups: []string{record.Parent}, Name: name, From: record.Now(), Until: record.Now() + (p.For + 2*settling).Seconds(),
	})
}

func (p *player) reservation(call *record.Call) *tuttiv1.ReserveRequest {
	r := &tuttiv1.Reservation{Name: call.Name, Account: record.Reserver, Begin: call.From + p.epoch, Length: call.Until - call.From}
	for _, cluster := range record.Crowd {
		r.Pieces = append(r.Pieces, &tuttiv1.Piece{Cluster: cluster, Nodes: record.Ration})
	}
	if call.Name == record.Lent {
		r.Pieces = nil
		for _, piece := range lentPieces() {
			r.Pieces = append(r.Pieces, shapeOn(piece.Cluster, piece))
		}
	}
	return &tuttiv1.ReserveRequest{Key: key(call), Change: &tuttiv1.ReserveRequest_Add{Add: r}}
}

// borrowers has a preemptible job ask for more GPUs than are left beside a reservation, and then a workflow for all of that.
func (p *player) borrowers(dice *rand.Rand) {
	p.reserve(record.Lent)
	for n := 1; record.Sleep(p.playing, between(dice, 0, 2)); n++ {
		ask := &record.Ask{Name: fmt.Sprint("borrower", n), Limit: 50, Grace: 7, Preemptible: true, Pieces: []record.Piece{
			{Cluster: record.Lender, Nodes: record.LentNodes + 1, GPUs: 1, Act: &record.Act{Seconds: 40, Again: 1, Stubborn: true}},
		}}
		borrower := accepted{ask, p.submit(p.me, record.Go, ask)}
		if p.awaitNodes(borrower) == nil {
			return
		}
		p.submit(p.me, record.Go, &record.Ask{Name: fmt.Sprint("lender", n), Account: record.Reserver, Reservation: record.Lent, Limit: 8, Pieces: lentPieces()})
		p.awaitEnd(borrower, 60)
	}
}

func lentPieces() []record.Piece {
	act := &record.Act{Seconds: 1}
	return []record.Piece{{Cluster: record.Lender, Nodes: record.LentNodes, GPUs: 1, Act: act}, {Cluster: "b", Nodes: 1, Act: act}}
}

const datedPrefix = "dated"

// deadlines submits jobs that await another, which ends at about their last start.
func (p *player) deadlines(dice *rand.Rand) {
	p.every(dice, 3, func(dice *rand.Rand, n int) {
		first := &record.Ask{Name: fmt.Sprint("awaited", n), Limit: 8, Pieces: []record.Piece{narrowPiece(dice, 5)}}
		ask := &record.Ask{Name: fmt.Sprint(datedPrefix, n), Limit: 8, After: first.Name, AfterID: p.submit(p.me, record.Go, first), AfterKind: "any"}
		for range 1 + dice.IntN(2) {
			ask.Pieces = append(ask.Pieces, narrowPiece(dice, 1))
		}
		ask.Deadline = record.Now() + between(dice, 4, 7) + ask.Limit
		p.submit(p.me, record.Go, ask)
	})
}
