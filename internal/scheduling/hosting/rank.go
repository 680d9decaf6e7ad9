package hosting

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// Foreign ends a cluster's front, as a home sees it, at the first workflow of any other home. Nobody can tell
// whether the clusters agree on those behind it.
const Foreign = 0

// frontOf returns a front as far as it has only one home's workflows.
func frontOf(front []uint64, owns func(job uint64) bool) []uint64 {
	if i := slices.IndexFunc(front, func(job uint64) bool { return !owns(job) }); i >= 0 {
		return append(front[:i:i], Foreign)
	}
	return front
}

// newFront returns what the home has yet to be told of the cluster's front, or nil.
func (l *link) newFront() []uint64 {
	front := frontOf(l.child.front, func(job uint64) bool { return l.guestOf(job) != nil })
	if slices.Equal(front, l.toldFront) {
		return nil
	}
	l.toldFront = front
	return front
}

// granted returns what a guest keeps of its priority at home.
func (o *home) granted(priority int64, urgent bool) int64 {
	most := o.partnership.Offer.GetPriority()
	if urgent {
		most = jobspec.UrgentPriority(most)
	}
	return min(max(priority, math.MinInt32), int64(most))
}

// rank gives the guest's own part a new priority, as far as that is granted.
func (g *guest) rank(m *wire.Rank) {
	if m.Priority = g.granted(m.Priority, g.row.Part.Evicts); m.Priority != g.row.Part.Priority {
		g.spend(guestEffort)
		g.row.Part = proto.CloneOf(g.row.Part)
		g.row.Part.Priority = m.Priority
		g.save()
		if w := g.ways[g.row.Id]; w != nil {
			w.part, w.asked, w.quote = g.row.Part, 0, nil
		}
	}
	g.pass(&wire.ToChild{Body: &wire.ToChild_Rank{Rank: m}})
}

// demote follows an offer that grants less than the guest has.
func (g *guest) demote() {
	if priority := g.row.Part.Priority; priority > g.granted(priority, g.row.Part.Evicts) {
		g.rank(&wire.Rank{Job: g.row.Id, Attempt: g.bound(), Priority: priority})
	}
}
