package planner

import (
	"time"

	"tutti/internal/contract/timers"
)

// PaddingLasts is how soon the padding of an entry that excludes nodes is counted again, since those may be taken, drained or lost.
const PaddingLasts = 10 * time.Second

// paddingFor counts the idle nodes that a singleton's part excludes. No other part excludes any.
func (p *Planner) paddingFor(pt *part) int32 {
	if pieces := pt.spec.Pieces; len(pieces) == 1 && pieces[0].Exclude != "" {
		return p.host.InTheWay(pieces[0])
	}
	return 0
}

// keepPadding has a part that waits with padding described afresh, whenever that is out of date.
func (p *Planner) keepPadding(pt *part) {
	p.timers.Set(&timers.Timer{}, p.env.Now().Add(PaddingLasts), func() {
		switch {
		case p.parts.byJob[pt.ID] != pt:
		case pt.hold != nil || pt.state != watching || pt.presumed || pt.session != p.parts.session || pt.padding == p.paddingFor(pt):
			p.keepPadding(pt)
		default:
			p.become(p.partFor(pt.spec), watching)
			p.Replan()
		}
	})
}
