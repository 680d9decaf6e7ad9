package parent

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// host is the parent as a lobby.Host.
type host struct{ *Parent }

func (p host) NewID() uint64 {
	p.counter.Last++
	p.env.Put(core.NumberKey(counterTable), &p.counter)
	return p.LastID()
}

func (p host) LastID() uint64 { return p.lastID() }

func (p host) Create(id uint64, spec *tuttiv1.JobSpec, ticket *rows.Ticket, submitted core.Time) {
	submission := &rows.ParentSubmission{Job: id, Spec: spec, Submitted: int64(submitted), HasSlack: true}
	if lobby.HasScript(spec) {
		submission.Stowed = int32(p.lobby.Scripts.Size(id))
	}
	p.env.Put(core.NumberKey(submissionTable, id), submission)
	w, ticket := p.admit(submission), p.awaitingInputs(spec, ticket)
	w.row = &rows.ParentProgress{Job: id, Attempt: jobspec.FirstAttempt(id, p.counter.Restored), Reserved: 1, Ticket: ticket}
	if ticket.GetArray() == 0 {
		w.submitters.receipt = owed
		p.Register(spec.User, spec.Name, id, true)
	}
	// A booking's ask must not overtake the withdrawal of one that was refused.
	if ticket == nil && w.menu == nil && !spec.Book && w.every((*part).takesEarlyAsks) {
		w.phase = fresh
	}
	p.note(w, 0, "submitted")
	p.publish(w, &tuttiv1.JobEvent{Event: jobspec.EventSubmitted})
	p.seek(w)
	if l := w.partedLink(); l != nil { // Its array was accepted before that.
		l.parting.first = append(l.parting.first, id)
		p.partSoon(l)
	}
}

// seek has a waiting workflow ask for a start, once its ticket allows that.
func (p *Parent) seek(w *workflow) {
	p.followInputs(w)
	p.announce(w, tuttiv1.State_STATE_WAITING, 0, "its clusters have not yet agreed a start")
	w.hasten()
	if w.eligible() {
		p.wake(w)
	}
}

// eligible reports whether w may compete for nodes. If not, no child queues its parts.
func (w *workflow) eligible() bool {
	return w.soughtOn() == nil && lobby.Open(w.row.Ticket) && !w.aside
}

// task returns what a piece does, perhaps with only a stub of its script. The spec of an array's task has no scripts of its own.
func (g *registry) task(w *workflow, piece int) *wire.Task {
	return g.lobby.Task(w.spec, w.row.Ticket, piece)
}

// tasks returns what a part's pieces do if w runs as spec.
func (g *registry) tasks(w *workflow, spec *tuttiv1.JobSpec, pt *part) (tasks []*wire.Task) {
	if lobby.HasScript(spec) {
		spec = g.lobby.Scripts.FillChosen(w.id, spec)
	}
	for place, piece := range pt.pieces {
		task := g.lobby.Task(spec, w.row.Ticket, piece)
		pt.addProfileRun(task, place)
		task.FalseStarts, task.Booked = w.row.FalseStarts, spec.Book
		if w.menu != nil {
			task.Alternative, task.Where = spec.Pieces[piece].Alternative, jobspec.Where(spec)
		}
		tasks = append(tasks, task)
	}
	return tasks
}

func (p host) Live(id uint64) (lobby.Job, bool) {
	if w := p.live[id]; w != nil {
		job := w.forLobby()
		job.Fenced = p.fencedLoss(id) != nil
		return job, true
	}
	if d := p.running.dying[id]; d != nil {
		job := dyingForLobby(d)
		job.AwaitsResults = p.staging.results[id].withholds()
		return job, true
	}
	return p.guestForLobby(id)
}

func (w *workflow) forLobby() lobby.Job {
	job := lobby.Job{
		User: w.spec.User, Account: w.spec.Account, Priority: w.spec.Priority, Ticket: w.row.Ticket, State: w.row.State, Attempt: w.row.Attempt, NoRequeue: w.spec.NoRequeue,
		Begun: w.begun(), Deaf: w.begun() && w.row.Signals == nil, Placed: w.decided(), Urgent: w.spec.Urgent, Limit: w.row.Limit,
		Scripted: lobby.HasScript(w.asked),
	}
	if w.menu == nil && !slices.ContainsFunc(w.spec.Pieces, func(piece *tuttiv1.Piece) bool { return jobspec.LimitOf(w.spec, piece) != w.spec.Limit }) {
		job.Limit = w.spec.Limit
	}
	job.Backlogged = (jobspec.Crowded(w.row.Signals) || slices.ContainsFunc(w.row.PieceSignals, jobspec.Crowded)) &&
		(closedLink(w.parts) != nil || slices.ContainsFunc(w.parts, (*part).silent))
	if job.Begun {
		job.Due = w.start().Add(-core.MaxClockError)
	}
	if job.State >= tuttiv1.State_STATE_RUNNING {
		job.Started = core.Time(w.row.ShownStart)
	}
	return job
}

func (p host) Unfinished(user string) int { return len(p.byUser[user]) }

func (p host) Weight(user string) int { return p.weights[user] }

func (p host) WholeWeight() int { return p.wholeWeight + p.partners.Host.Weight() }

func (p host) Archived(id uint64) *tuttiv1.Summary { return p.finished(id).GetSummary() }

// SetTicket closes only the ticket of a workflow that has not had go, so giving up
// its holds is safe.
func (p host) SetTicket(id uint64, ticket *rows.Ticket) {
	w := p.changing(id)
	ticket = p.withFreshInputs(w, ticket)
	leaves := w.eligible() && !lobby.Open(ticket)
	joins := !w.eligible() && lobby.Open(ticket) && !w.aside
	w.row.Ticket = ticket
	if w.begun() {
		if p.save(w); w.outdated() {
			p.wake(w)
		}
		return
	}
	if leaves {
		p.agreeing.dropRound(w)
		p.agreeing.dropFallback(w)
		if w.decided() && (len(ticket.After) > 0 || lobby.AwaitsOnlyInputs(ticket)) {
			p.running.giveUp(w, "it was set to wait for other jobs")
		} else if w.decided() {
			p.running.giveUp(w, "it was held")
		}
		p.leaveQueues(w)
	} else if joins {
		p.agreeing.queueAfresh(w)
	}
	p.seek(w)
	if leaves {
		p.agreeing.freeSlot(w)
	} else if joins {
		p.join(w)
	}
}

// leaveQueues takes a workflow that has ceased to be eligible out of its clusters' queues.
func (p *Parent) leaveQueues(w *workflow) {
	for _, pt := range w.parts {
		p.sendWithdraw(w, pt)
	}
	p.agreeing.syncCandidates(w)
	p.agreeing.queueAfresh(w)
}

// join gives one that has been woken its places there by the end of the batch.
func (p *Parent) join(w *workflow) {
	p.agreeing.queueMeanwhile(w) // It may still be in line from before it was held.
	p.sweeping.joined = append(p.sweeping.joined, w)
}

func (p host) SetAside(id uint64) bool {
	w := p.live[id]
	if w == nil || w.decided() || w.spec.Book || w.row.Fallback != nil {
		return false
	}
	leaves := w.eligible()
	if w.aside = true; leaves {
		p.agreeing.dropRound(p.changing(id))
		p.leaveQueues(w)
		p.agreeing.freeSlot(w)
	}
	return true
}

func (p host) BringBack(id uint64) {
	w := p.live[id]
	if w == nil || !w.aside {
		return
	}
	if w.aside = false; w.eligible() {
		p.agreeing.queueAfresh(p.changing(id))
		w.hasten()
		p.wake(w)
		p.join(w)
	}
}

func (p host) Note(id uint64, text string) {
	w := p.changing(id)
	if p.note(w, 0, "%s", text); jobspec.IsHold(text) {
		p.publish(w, &tuttiv1.JobEvent{Event: jobspec.EventHeld, Reason: text})
	}
}

// Summary does not have its caller wait for a paused partnership, which no repeat of the call would end.
func (p host) Summary(id uint64) (*tuttiv1.Summary, error) {
	summary, err := p.summaryOf(id), p.checkReach(id)
	if w := p.live[id]; err != nil && w != nil {
		if l := closedLink(w.parts); l != nil && p.partners.Paused(l.cluster.Group) {
			summary = proto.CloneOf(summary)
			summary.State, summary.Reason = tuttiv1.State_STATE_UNKNOWN, "the partnership for "+l.cluster.Name+" is paused, until tutti partner resume"
			return summary, nil
		}
	}
	return summary, err
}

// AwaitsNews is never so, since a workflow is shown as promised until its start is heard of.
func (host) AwaitsNews(uint64, func()) bool { return false }

// Cancel is final at once. An attempt that has not had go never will, and one
// that has gets no more lease, even where its release cannot be delivered.
func (p host) Cancel(id uint64, reason string) {
	if p.guest(id) != nil {
		p.partners.Host.Cancel(id, reason)
		return
	}
	p.running.finish(p.changing(id), tuttiv1.State_STATE_CANCELLED, reason, 0)
}

func (p host) Tell(group int, news *wire.JobNews) {
	// While a cluster is being added, a child may know of it before the parent does.
	if group <= len(p.site.Clusters) {
		p.send(p.link(group), &wire.ToChild{Body: &wire.ToChild_JobNews{JobNews: news}})
	}
}

func (p host) Silence(id uint64) *tuttiv1.Silence {
	if w := p.live[id]; w != nil {
		return p.silenceOf(w)
	}
	return nil
}
