package parent

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// One batch may bring the quotes of thousands of workflows. It takes only stepSlice of the steps
// that can wait, so that a go or a lease is never far behind. Those of a workflow that starts
// within pressingWithin cannot.
const (
	stepSlice      = 256
	pressingWithin = core.ArmAhead + time.Second
)

// steps has the woken workflows that wait for a later batch, oldest first.
type steps struct {
	line []*workflow
	// spent counts the steps of this batch that could have waited.
	spent int
}

// Advance runs what is due, and returns when more will be.
func (p *Parent) Advance() core.Time {
	defer p.lobby.Events.EndBatch()
	p.agreeing.inbound.take(p.agreeing.surveyed)
	s := &p.steps
	for s.spent = 0; s.spent < stepSlice && len(s.line) > 0; {
		w := s.line[0]
		s.spent += w.effort()
		s.line[0], s.line, w.awaitsStep = nil, s.line[1:], false
		if p.live[w.id] == w {
			p.step(w)
		}
	}
	p.timers.Run(p.env.Now())
	aimsDue := p.agreeing.settleAims()
	p.closeBrackets()
	if len(s.line) > 0 || !p.agreeing.inbound.empty() {
		return p.env.Now()
	}
	return min(aimsDue, p.timers.Next())
}

// wake has w take a step, in this batch unless that is crowded. Workflows step in the order of waking.
func (g *registry) wake(w *workflow) {
	g.wakeAt(w, g.env.Now())
}

// wakeLive wakes those of some workflows that have not finished.
func (g *registry) wakeLive(workflows []*workflow) {
	for _, w := range workflows {
		if g.live[w.id] == w {
			g.wake(w)
		}
	}
}

// wakeAt has w woken no later than at. A needless step does no harm.
func (g *registry) wakeAt(w *workflow, at core.Time) {
	if !w.timer.Pending() || at < w.due {
		w.due = at
		g.timers.Set(&w.timer, at, func() { g.driver.stepInTurn(w) })
	}
}

// reached reports whether at has come. If not, w is woken when it does.
func (g *registry) reached(w *workflow, at core.Time) bool {
	if g.env.Now() >= at {
		return true
	}
	g.wakeAt(w, at)
	return false
}

func (p *Parent) stepInTurn(w *workflow) {
	switch s := &p.steps; {
	case p.pressing(w):
		p.step(w)
	case s.spent < stepSlice:
		s.spent += w.effort()
		p.step(w)
	case !w.awaitsStep:
		s.line, w.awaitsStep = append(s.line, w), true
	}
}

// pressing reports whether w's step cannot wait. A fresh workflow's must share a batch with
// its submission, and the host bounds those.
func (p *Parent) pressing(w *workflow) bool {
	return w.phase == fresh || w.decided() && w.start().Sub(p.env.Now()) <= pressingWithin || w.begun()
}

func (p *Parent) step(w *workflow) {
	p.running.reviewEpilogs(w.id) // Before any new round.
	w.recallAllParted()
	for l := w.partedLink(); l != nil && p.live[w.id] == w; l = w.partedLink() {
		if p.doWithout(w, l, w.barredFrom(l)); p.live[w.id] != w {
			return
		}
	}
	switch w.row.Stage {
	case rows.ParentProgress_STAGE_OPEN:
		p.running.keepToReminder(w)
		p.agreeing.retryIfMissed(w)
		if why := p.agreeing.lapsed(w); why != "" {
			p.running.failBooking(w, why)
		} else if p.lodge(w) {
			p.agreeing.stepOpen(w)
		}
	case rows.ParentProgress_STAGE_COMMITTED:
		p.agreeing.stepCommitted(w)
	case rows.ParentProgress_STAGE_GO, rows.ParentProgress_STAGE_STARTED:
		p.running.stepRunning(w)
	case rows.ParentProgress_STAGE_STOPPING:
		p.running.stepStopping(w)
	}
	// The children's reports tell of a lone piece, of one that has ended, and tell a new leader the nodes.
	if (w.summary.State != p.shownState(w) || slices.Contains(w.summary.Nodes, "") || !w.showsEnds()) && p.live[w.id] == w {
		p.show(w, core.Time(w.row.ShownStart), w.summary.Reason)
	}
	if p.live[w.id] == w {
		p.agreeing.crowd.follow(w)
	}
	p.agreeing.followTwins(w)
	p.agreeing.syncCandidates(w)
	if !p.agreeing.needsSlot(w) {
		p.agreeing.freeSlot(w)
	}
	p.answerSubmitters(w)
	p.running.reviewEpilogs(w.id)
	include(p.active, w.id, (w.decided() || w.spec.Book || w.phase.inRound() || len(w.submitters.calls) > 0) && p.live[w.id] == w)
	include(p.unsure, w.id, w.unsure() && p.live[w.id] == w)
}

func include(set map[uint64]bool, id uint64, in bool) {
	if in {
		set[id] = true
	} else {
		delete(set, id)
	}
}
