package child

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/plan"
	"tutti/internal/scheduling/planner"
)

// The keeper is the planner.Keeper. It saves the reservations that the parent has sent, and tells it what they lack.
type keeper struct {
	*Child
	// rows are saved by their place in this list.
	rows []*rows.ChildReservation
	// number is that of the session's last Reserve, and told is the answer, once there is one.
	number uint64
	told   *wire.Lacks
}

func reservationKey(place int) core.Key { return core.NumberKey(tableReservations, uint64(place)) }

func (k *keeper) load(value []byte) error {
	row := &rows.ChildReservation{}
	k.rows = append(k.rows, row)
	err := proto.Unmarshal(value, row)
	if row.Classes == 0 && len(row.Takes) > 0 { // It is of formats 1 to 6, whose takes have a count for each class that there was.
		row.Classes = int32(len(row.Takes[0].Nodes))
	}
	return err
}

// connected asks whether the reservations still stand. A parent that has none says nothing otherwise.
func (k *keeper) connected() {
	if k.number, k.told = 0, nil; k.rows != nil {
		k.tell(&wire.Lacks{})
	}
}

func (k *keeper) tell(lacks *wire.Lacks) {
	k.told = lacks
	k.link.Send(&wire.ToParent{Body: &wire.ToParent_Lacks{Lacks: lacks}})
}

func (k *keeper) reserve(m *wire.Reserve) {
	old := k.rows
	k.rows, k.number, k.told = nil, m.Number, nil
	for place, spec := range m.Reservations {
		row, was := &rows.ChildReservation{Spec: spec}, &rows.ChildReservation{}
		if i := slices.IndexFunc(old, func(r *rows.ChildReservation) bool { return r.Spec.Name == spec.Name }); i >= 0 {
			was = old[i]
		}
		all := int32(len(k.cluster.Classes))
		row.Classes = min(cmp.Or(was.Classes, all), cmp.Or(spec.Classes, all))
		for _, begin := range spec.Begins {
			take := &rows.ChildReservation_Take{}
			if i := slices.Index(was.Spec.GetBegins(), begin); i >= 0 {
				take = was.Takes[i]
			}
			row.Takes = append(row.Takes, take)
		}
		k.rows = append(k.rows, row)
		if place >= len(old) || !proto.Equal(old[place], row) {
			k.env.Put(reservationKey(place), row)
		}
	}
	for place := len(k.rows); place < len(old); place++ {
		k.env.Delete(reservationKey(place))
	}
	k.planner.Reserve(k.rows)
}

func (k *keeper) SaveReservation(row *rows.ChildReservation) {
	k.env.Put(reservationKey(slices.Index(k.rows, row)), row)
}

func (k *keeper) Fitted(lacks []*wire.Lacks_Lack) {
	m := &wire.Lacks{Number: k.number, Lacks: lacks, Classes: map[string]int32{}}
	for _, row := range k.rows {
		if row.Classes < row.Spec.Classes {
			m.Classes[row.Spec.Name] = row.Classes
		}
	}
	if k.number != 0 && !proto.Equal(m, k.told) {
		k.tell(m)
	}
}

func (k *keeper) Preparing() map[string][]planner.Span {
	spans := map[string][]planner.Span{}
	for _, p := range k.preparer.inOrder() {
		h := k.book.find(p.run.Job, p.run.Attempt)
		if h == nil || h.Row.Part.Reservation == "" || !slices.Contains(h.preparations, p) {
			continue
		}
		name := h.Row.Part.Reservation
		spans[name] = append(spans[name], p.spans...)
		// It keeps the room of a node that it has lost, until it has another or misses its start.
		if lost := p.want - p.named(); lost > 0 {
			take := make([]int32, k.count())
			if lots := k.planner.LotsFor(plan.Need{Classes: k.cluster.Matching(p.piece)}); len(lots) > 0 {
				take[lots[0]] = lost
			}
			spans[name] = append(spans[name], planner.Span{Job: p.run.Job, Until: int64(p.until), Take: take})
		}
	}
	return spans
}

func (k *keeper) ChargeIdle(r *wire.Reserved, nodeSeconds float64) {
	var nodes, machines float64
	for _, piece := range r.Pieces {
		nodes, machines = nodes+float64(piece.Nodes), machines+float64(piece.Nodes)*k.cluster.Portion(piece)
	}
	k.occupancy.spend(k.planner.Tree.Member(r.Account, r.User), nodeSeconds*machines/nodes)
}
