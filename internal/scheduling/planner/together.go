package planner

import (
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
)

// A workflow's pieces on one cluster mostly end within a moment of each other, and the plan counts those that are left as
// busy until their limit. The first one's nodes would look like a gap that only a narrow job can use, just before a wide one
// of higher rank could start. So they are undecided room meanwhile.
const (
	// piecesLag is how long they wait for pieces that show no sign of ending.
	piecesLag = time.Second
	// stoppingLag is how long they wait for one that is being stopped.
	stoppingLag = core.KillGrace + piecesLag
)

// An ending is the room that some of a workflow's pieces have left, the first of them at a time.
type ending struct {
	spans []Span
	since core.Time
	timer timers.Timer
}

// PieceEnded takes the rest of the span of one of several pieces. PiecesLeft must follow.
func (p *Planner) PieceEnded(rest Span) {
	e := p.endings[rest.Job]
	if e == nil {
		e = &ending{since: p.env.Now()}
		p.endings[rest.Job] = e
	}
	e.spans = append(e.spans, rest)
}

// PiecesLeft says whether any of a workflow's pieces has yet to end, and whether one of those is being stopped.
func (p *Planner) PiecesLeft(job uint64, left, stopping bool) {
	e := p.endings[job]
	if e == nil {
		return
	}
	free := func() {
		p.timers.Stop(&e.timer)
		delete(p.endings, job)
		p.Replan()
	}
	switch {
	case stopping:
		p.timers.Set(&e.timer, e.since.Add(stoppingLag), free)
	case left:
		p.timers.Set(&e.timer, e.since.Add(piecesLag), free)
	default:
		free()
	}
}

// endedRoom returns what the endings keep after a time.
func (p *Planner) endedRoom(now int64) (spans []Span) {
	for _, job := range slices.Sorted(maps.Keys(p.endings)) {
		spans = append(spans, p.endings[job].spans...)
	}
	return slices.DeleteFunc(spans, func(s Span) bool { return s.Until <= now })
}
