package partners

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// mostGathered bounds the weight of what one partner can have this site keep of its inventories. It is room for about half a million guests.
const mostGathered = 256 << 20

// A gathering has the reports that have come ahead of the inventory of an opening.
type gathering struct {
	opening uint64
	reports []*wire.Report
	weight  int
}

// gather keeps an instalment. It returns any other news, with an inventory made whole.
func (r *remote) gather(m *wire.News) *wire.News {
	g := &r.gathering
	if g.opening != m.Opening {
		r.dropGathered()
		g.opening = m.Opening
	}
	if more := m.GetInstalment(); more != nil {
		weight := core.Weight(more)
		g.reports, g.weight = append(g.reports, more.Reports...), g.weight+weight
		if r.gathered += weight; r.gathered > mostGathered {
			r.shun(shunFor)
		}
		return nil
	}
	if last := m.GetNews().GetInventory(); last != nil && g.reports != nil {
		m = proto.CloneOf(m)
		m.GetNews().GetInventory().Reports = slices.Concat(g.reports, last.Reports)
	}
	r.dropGathered()
	return m
}

func (r *remote) dropGathered() {
	r.gathered -= r.gathering.weight
	r.gathering = gathering{}
}
