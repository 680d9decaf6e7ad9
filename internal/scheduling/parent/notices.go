package parent

import (
	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// DeliverWith must be called before Start, if the site has a program for notices.
func (p *Parent) DeliverWith(deliver lobby.Deliverer) { p.lobby.DeliverWith(deliver) }

// remind tells the owner of a promised workflow that its start is near. Each leader does so once for each start.
func (g *registry) remind(w *workflow) {
	if jobspec.Notifies(w.asked, jobspec.EventSoon) && w.remindedOf != w.start() && g.reached(w, w.start().Add(-jobspec.SoonBefore)) {
		w.remindedOf, w.row.Reminded = w.start(), w.row.Start
		g.save(w)
		g.lobby.Notify(w.asked, &tuttiv1.JobEvent{
			Id: w.id, User: w.asked.User, Name: w.asked.Name, Event: jobspec.EventSoon, Time: g.env.Now().Seconds(), Start: w.start().Seconds(),
		})
	}
}

// keepToReminder has a workflow whose start was given up seek none that is sooner than its owner was told.
func (r *runner) keepToReminder(w *workflow) {
	if w.row.Reminded > int64(r.env.Now()) && r.applyFence(w) && w.eligible() {
		r.watchAfresh(w)
	}
}
