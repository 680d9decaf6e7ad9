package parent

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/lobby"
)

// admit adds a workflow to the indexes. The caller gives it a row and shows it.
func (p *Parent) admit(s *rows.ParentSubmission) *workflow {
	w := &workflow{id: s.Job, asked: s.Spec, submitted: core.Time(s.Submitted), hasSlack: s.HasSlack, stowed: s.Stowed}
	w.menu = p.agreeing.newMenu(w.id, w.asked, w.submitted)
	if w.menu == nil {
		w.parts = p.splitParts(w.id, w.asked, w.asked.Pieces, w.submitted)
	}
	w.applyChoice()
	p.live[w.id] = w
	p.agreeing.admit(w)
	p.rights.admit(w)
	p.reservations.count(w, 1)
	if p.byUser[w.spec.User] == nil {
		p.byUser[w.spec.User] = map[uint64]*workflow{}
	}
	p.byUser[w.spec.User][w.id] = w
	p.weights[w.spec.User] += w.memory()
	p.wholeWeight += w.memory()
	for _, pt := range w.parts {
		pt.link.parts[w.id] = pt
	}
	for _, pt := range w.ways() {
		pt.link.workflows.add(w.id)
		pt.session = pt.link.session
		if !w.hasSlack {
			pt.wire.Slack = 0
		}
		if w.menu != nil {
			pt.link.ways[w.id] = append(pt.link.ways[w.id], pt)
		}
	}
	return w
}

// memory is the most that w may take of any one scheduler's. Its clusters have its scripts whole while it is promised.
func (w *workflow) memory() int {
	return max(lobby.Weight(core.ParentGroup, w.asked), int(w.stowed)) + w.eventsWeight
}

// weighEvents follows a change to w's history. Its own weight allows for the first event.
func (g *registry) weighEvents(w *workflow) {
	events := w.row.History
	if more := lobby.EventsWeight(events[min(1, len(events)):]) - w.eventsWeight; more != 0 && g.live[w.id] == w {
		w.eventsWeight += more
		g.weights[w.spec.User] += more
		g.wholeWeight += more
	}
}

// evict undoes admit and show.
func (p *Parent) evict(w *workflow) {
	p.timers.Stop(&w.timer)
	p.counts[w.summary.State]--
	p.roll.set(w.id, nil)
	p.dropInputs(w)
	delete(p.live, w.id)
	p.running.reviewEpilogsSoon(w.id)
	p.namesakes.set(w.asked.User, w.asked.Name, w.id, false)
	p.agreeing.forget(w)
	p.rights.forget(w)
	p.reservations.count(w, -1)
	delete(p.active, w.id)
	delete(p.unsure, w.id)
	delete(p.byUser[w.spec.User], w.id)
	p.weights[w.spec.User] -= w.memory()
	p.wholeWeight -= w.memory()
	if len(p.byUser[w.spec.User]) == 0 {
		delete(p.byUser, w.spec.User)
		delete(p.weights, w.spec.User)
	}
	for _, pt := range w.ways() {
		if l := pt.link; l.remote() && (l.parts[w.id] != nil || l.ways[w.id] != nil) {
			p.partners.Finished(l.cluster.Group, w.id)
		}
		delete(pt.link.parts, w.id)
		delete(pt.link.ways, w.id)
		pt.link.workflows.remove(w.id)
		p.agreeing.dropCandidate(pt)
	}
}
