package child

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/planner"
)

// plannerHost is the child as a planner.Host.
type plannerHost struct{ *Child }

func (c plannerHost) Launch(starts []planner.Start) []planner.Start { return c.dispatch(starts) }

func (c plannerHost) Displace(room *planner.Hold, reason string) {
	c.book.giveUp(c.book.of(room), reason)
}

func (c plannerHost) SaveHold(room *planner.Hold) { c.book.save(c.book.of(room)) }

func (c plannerHost) Nudge(nudge *wire.Nudge) {
	c.link.Send(&wire.ToParent{Body: &wire.ToParent_Nudge{Nudge: nudge}})
}

func (c plannerHost) Survey(s *wire.Survey) {
	c.link.Send(&wire.ToParent{Body: &wire.ToParent_Survey{Survey: s}})
}

func (c plannerHost) SaveAbsences(row *rows.ChildAbsences) {
	c.state.Absences = row
	c.env.Put(CounterKey, c.state)
}

func (c plannerHost) SaveBooking(part *wire.Part) {
	c.env.Put(core.NumberKey(tableBookings, part.Job), part)
}

func (c plannerHost) DeleteBooking(job uint64) { c.env.Delete(core.NumberKey(tableBookings, job)) }

func (c plannerHost) SavePart(row *rows.ChildPart) {
	c.env.Put(core.NumberKey(tableParts, row.Part.Job), row)
}

func (c plannerHost) DeletePart(job uint64) { c.env.Delete(core.NumberKey(tableParts, job)) }

func (c plannerHost) SaveUnsaved(from int64, unranked *int64) {
	c.state.UnsavedFrom, c.state.Unranked = from, unranked
	c.env.Put(CounterKey, c.state)
}

func (c plannerHost) Quote(q *wire.Quote) {
	if e := c.planner.Part(q.Job); e != nil {
		q.Overhead = int64(e.Margins().Lead + e.Margins().Tail)
		c.forecastQuote(q, e)
		if q.Turn {
			q.Reason = c.orLackOfMemory(q.Job, c.whyNotSooner(q, e))
		}
	}
	c.link.sendQuote(q)
}

func (c plannerHost) RoughEstimate(e *planner.Entry) (core.Time, string) { return c.roughEstimate(e) }

func (c plannerHost) QuoteLater(q *wire.Quote, e *planner.Entry, passing bool) {
	send := c.link.quoteLater(q)
	answer := func(est estimate) {
		q.Likely, q.Latest = int64(est.likely), int64(est.latest)
		send(est.start, c.orLackOfMemory(q.Job, est.reason))
	}
	if passing {
		c.estimateExactly(e, answer)
		return
	}
	c.withEstimates([]*planner.Entry{e}, func(o outlook) { answer(o.of(e)) })
}

func (c plannerHost) Running() []planner.Span {
	return append(c.occupancy.spans(), c.preparer.spans()...)
}

func (c plannerHost) Draining() (nodes []planner.DrainingNode) {
	for _, n := range c.fleet.Draining() {
		if o := c.occupancy.runs[n.Run.ID]; o != nil {
			nodes = append(nodes, planner.DrainingNode{Class: n.Class, Since: n.Since, BusyUntil: o.until, Preemptible: n.Run.Preemptible()})
		}
	}
	return nodes
}
