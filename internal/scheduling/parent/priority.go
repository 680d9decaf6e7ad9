package parent

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

func (p host) SetPriority(id uint64, priority int32) {
	w := p.live[id]
	// A move may now take the nodes of lower holds. If it gains nothing, the start stays.
	moves := priority > w.spec.Priority && w.committed() && !w.spec.FixedStart
	w.row.Priority = &priority
	p.save(w)
	w.applyChanges()
	p.show(w, core.Time(w.row.ShownStart), w.summary.Reason)
	// Quotes at the old rank must not turn into holds.
	p.agreeing.dropRound(w)
	for _, pt := range w.parts {
		p.sendRank(w, pt)
	}
	if !w.decided() || moves {
		w.hasten()
	}
	p.wake(w)
}

// SetLimit has the workflow ask afresh. A child replaces a part that comes with another limit.
func (p host) SetLimit(id uint64, limit float64) {
	w := p.live[id]
	p.agreeing.dropRound(w)
	p.agreeing.dropFallback(w)
	w.row.Limit, w.row.KeepsLonger = limit, false
	w.applyChanges()
	if w.menu != nil {
		for _, c := range w.menu.combinations {
			c.expires, c.refusedUntil = 0, 0
		}
	}
	p.agreeing.queueAfresh(w)
	p.seek(w)
}

// applyChanges gives the row's priority and limit to the spec and the parts' messages. It
// replaces those, since others may still read them. A new limit is every piece's.
func (w *workflow) applyChanges() {
	priority := *cmp.Or(w.row.Priority, &w.spec.Priority)
	if priority == w.spec.Priority && w.row.Limit == 0 {
		return
	}
	w.asked = proto.CloneOf(w.asked)
	w.asked.Priority = priority
	if w.row.KeepsLonger {
		w.asked.Limit = max(w.asked.Limit, w.row.Limit)
		for option := range jobspec.EveryOption(w.asked.Pieces) {
			if option.Limit != 0 {
				option.Limit = max(option.Limit, w.row.Limit)
			}
		}
	} else if w.row.Limit != 0 {
		w.asked = jobspec.WithLimit(w.asked, w.row.Limit)
	}
	w.applyChoice()
	for _, pt := range w.ways() {
		pt.wire = proto.CloneOf(pt.wire)
		pt.wire.Priority = int64(priority)
		if least := int64(core.DurationOf(w.row.Limit)); w.row.KeepsLonger {
			pt.wire.Limit = max(pt.wire.Limit, least)
			for i, limit := range pt.wire.Limits {
				pt.wire.Limits[i] = max(limit, least)
			}
		} else if w.row.Limit != 0 {
			pt.wire.Limit, pt.wire.Limits, pt.wire.Longest = int64(w.limit()), nil, min(pt.wire.Longest, int64(w.limit()))
		}
	}
}
