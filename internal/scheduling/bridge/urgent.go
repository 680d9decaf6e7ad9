package bridge

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// An urgent part's reservation is laid over running jobs that Slurm would preempt for it. A reservation stops nobody.
// Only the pilots do, so those are submitted once the parent says that every cluster has committed.

// keptTime is how long emptied nodes stay reserved for the next try.
const keptTime = 15 * time.Second

// asSubmitted returns a part, with the admin's partition and QOS if it is urgent.
func (s *shared) asSubmitted(spec *wire.Part) *wire.Part {
	if !spec.Evicts {
		return spec
	}
	spec = proto.CloneOf(spec)
	for _, piece := range spec.Pieces {
		piece.Partition, piece.Qos = cmp.Or(s.cluster.Slurm.UrgentPartition, piece.Partition), cmp.Or(s.cluster.Slurm.UrgentQOS, piece.Qos)
	}
	return spec
}

// evictionTime is how much of a part's lead is for the commits to be saved, and then for its victims' grace.
func (v *view) evictionTime(spec *wire.Part) time.Duration {
	if !spec.Evicts {
		return 0
	}
	return 2*saveTime + v.LongestGrace
}

// clearBy is that of a quote for some start.
func (v *view) clearBy(spec *wire.Part, start, now core.Time) int64 {
	if !spec.Evicts || start > now.Add(v.lead(spec)) {
		return 0
	}
	return int64(min(start, now.Add(saveTime))) // Its victims may leave at once, and the start then moves.
}

// against returns when an occupancy keeps a part off its node. The part may be nil.
func (c occupancy) against(spec *wire.Part) span {
	if c.victim != nil && spec.GetEvicts() {
		return span{c.from, min(c.until, c.victim.Preemptible)}
	}
	return c.span
}

// victimsOn returns the jobs that must be stopped to have a node from some time on.
func (v *view) victimsOn(n int32, from core.Time) (victims []*Job) {
	for _, c := range v.occupancies[n] {
		if c.victim != nil && c.until > from {
			victims = append(victims, c.victim)
		}
	}
	return victims
}

// A price is what it takes to empty a node.
type price struct {
	grace time.Duration
	// lost is its victims' work in node-seconds, each shared among as many of its nodes as are of use.
	lost float64
	// job keeps one victim's nodes together.
	job uint64
}

func (p price) compare(q price) int {
	return cmp.Or(cmp.Compare(p.grace, q.grace), cmp.Compare(p.lost, q.lost), cmp.Compare(p.job, q.job))
}

// priced returns a board that gives an urgent part the nodes that are cheapest to empty at some time.
func (v *view) priced(b *board, spec *wire.Part, from core.Time) *board {
	if !spec.Evicts {
		return b
	}
	c, asked := *b, int(sizeOf(spec))
	c.prices = make([]price, len(v.Nodes))
	for n := range c.prices {
		for _, j := range v.victimsOn(int32(n), from) {
			p, lost := c.prices[n], float64(j.Size)*max(1, from.Sub(j.Start).Seconds())
			c.prices[n] = price{max(p.grace, j.Grace), p.lost + lost/float64(max(1, min(j.Size, asked))), j.ID}
		}
	}
	return &c
}

// mayLaunch reports whether the pilots would stop nobody without leave.
func (h *hold) mayLaunch() bool {
	return !h.row.Part.Evicts || h.evictsFor == h.row.Committed.Revision && h.fresh()
}

// victimsOf returns the jobs that a part's pilots would preempt in a reservation.
func (v *view) victimsOf(spec *wire.Part, r *reservation) (victims []*Job) {
	if !spec.Evicts {
		return nil
	}
	nodes, _ := v.find(r.Nodes...)
	for _, n := range nodes {
		victims = append(victims, v.victimsOn(n, core.Time(r.From))...)
	}
	slices.SortFunc(victims, func(a, b *Job) int { return cmp.Compare(a.ID, b.ID) })
	return slices.Compact(victims)
}

// leastLead is how far off a start must be to be kept in a new reservation. Nobody is preempted for one that their grace may spoil.
func (v *view) leastLead(spec *wire.Part, r *reservation) time.Duration {
	lead := leastLeadTime
	for _, j := range v.victimsOf(spec, r) {
		lead = max(lead, leastLeadTime+j.Grace)
	}
	return lead
}

// countVictims is for a hold that is being launched.
func (h *hold) countVictims() {
	for _, j := range h.view.victimsOf(h.row.Part, h.row.Committed.Reservation) {
		h.row.Emptied += int32(j.Size)
	}
}

// keptRoom stands for a fallback, if the hold has emptied nodes.
func (h *hold) keptRoom() *wire.Fallback {
	if h.row.Emptied == 0 {
		return nil
	}
	return &wire.Fallback{Until: int64(h.env.Now().Add(keptTime))}
}
