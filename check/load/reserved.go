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
	p.insist(p.me, record.Call{
		Op: record.Reserve, Via: record.Go, Groups: []string{record.Parent}, Name: name, From: record.Now(), Until: record.Now() + (p.For + 2*settling).Seconds(),
	})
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

func (p *player) reservation(call *record.Call) *tuttiv1.ReserveRequest {
	r := &tuttiv1.Reservation{Name: call.Name, Account: record.Reserver, Begin: call.From + p.epoch, Length: call.Until - call.From}
	for _, cluster := range record.Crowd {
		r.Pieces = append(r.Pieces, &tuttiv1.Piece{Cluster: cluster, Nodes: record.Ration})
	}
	return &tuttiv1.ReserveRequest{Key: key(call), Change: &tuttiv1.ReserveRequest_Add{Add: r}}
}
