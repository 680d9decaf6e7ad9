package child

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/lobby"
	"tutti/internal/scheduling/planner"
	"tutti/internal/scheduling/uplink"
)

// rewatchWithin is how long waiting parts keep their reserved starts for a new
// session to mention them. Dropping them at once would hand the nodes that have
// drained for a wide part to lower jobs.
const rewatchWithin = 5 * time.Second

// A new leader waits up to partsPatience to be told of waiting parts, if any have been seen
// within partsMemory. Otherwise lower jobs would take the nodes that were reserved for them.
const (
	partsPatience = 1500 * time.Millisecond
	partsMemory   = 10 * time.Second
)

// The link is the uplink.Queue. It passes the parent's messages on to the planner and the lobby.
type link struct {
	*uplink.Link
	env     core.SchedulerEnv
	timers  *timers.Queue
	state   *rows.ChildState
	planner *planner.Planner
	lobby   *lobby.Lobby
	fleet   *fleet.Fleet
	// estimate answers an AskEstimates.
	estimate func(*wire.AskEstimates)
	// quotePrepared returns nil unless an Ask is about a hold that has left the queue to be prepared.
	quotePrepared func(*wire.Ask) *wire.Quote
	// putOff reports whether it has kept a precise Ask for later.
	putOff func(*wire.Ask) bool

	session uint64
	// rewatch is pending while a new session has yet to mention the parts that wait.
	rewatch timers.Timer
	// retelling is set until the session's Watched, and mentioned by each Watch.
	retelling, mentioned bool
	// awaiting is pending while a new leader waits to be told of the parts in its queue.
	awaiting timers.Timer
	// partsSeen is when a part was last seen to wait.
	partsSeen core.Time
}

func (l *link) connected() {
	l.session++
	if l.planner.LacksParts() {
		l.awaitParts()
	}
	l.saveLoss(0)
	l.Connected()
	l.lobby.Connected(core.ParentGroup)
	if len(l.state.OldPieces) > 0 {
		l.Send(&wire.ToParent{Body: &wire.ToParent_JobNews{JobNews: &wire.JobNews{OldPieces: slices.Clone(l.state.OldPieces)}}})
	}
	l.planner.ParentConnected()
	l.retelling = true
	l.awaitMentions()
}

// awaitMentions waits for as long as the parent goes on naming parts, until it has named them all.
func (l *link) awaitMentions() {
	l.mentioned = false
	l.timers.Set(&l.rewatch, l.env.Now().Add(rewatchWithin), func() {
		if l.retelling && l.mentioned {
			l.awaitMentions()
		} else {
			l.planner.WithdrawUnmentioned()
		}
	})
}

func (l *link) Restored() (alone, fenced bool) { return l.state.RestoredAlone, l.lobby.HasFence() }

func (l *link) lost(since core.Time) {
	l.saveLoss(since)
	l.planner.ParentLost()
	l.timers.Stop(&l.rewatch)
	l.Lost(since)
}

func (l *link) awaitParts() {
	if l.state.PartsWait {
		l.partsSeen = l.env.Now()
		l.timers.Set(&l.awaiting, l.partsSeen.Add(partsPatience), l.planner.Replan)
	}
}

// noteParts saves whether parts wait, seldom enough to cost nothing.
func (l *link) noteParts(now core.Time) {
	wait := l.planner.Waiting() > 0
	if wait {
		l.partsSeen = now
	}
	if wait != l.state.PartsWait && (wait || now.Sub(l.partsSeen) > partsMemory) {
		l.state.PartsWait = wait
		l.env.Put(CounterKey, l.state)
	}
}

func (l *link) saveLoss(at core.Time) {
	l.state.LinkLost = int64(at)
	l.env.Put(CounterKey, l.state)
}

func (l *link) Watch(part *wire.Part) {
	l.mentioned = true
	l.renumber(part)
	if part.CandidateOf != 0 {
		l.fleet.KillStrays(part.CandidateOf)
	}
	l.planner.Watch(part)
}

func (l *link) Watched() {
	l.retelling = false
	l.lobby.MarksCompared()
	l.timers.Stop(&l.awaiting)
	l.planner.WithdrawUnmentionedBookings()
}

func (l *link) Ask(m *wire.Ask) {
	if q := l.quotePrepared(m); q != nil {
		l.sendQuote(q)
		return
	}
	l.renumber(m.Part)
	if !m.Precise || !l.putOff(m) {
		l.planner.Ask(m)
	}
}

func (l *link) Withdraw(job uint64)               { l.planner.Withdraw(job) }
func (l *link) Aims(m *wire.Aims)                 { l.planner.Aims(m) }
func (l *link) AskEstimates(m *wire.AskEstimates) { l.estimate(m) }
func (l *link) Decline(m *wire.Decline)           { l.planner.Decline(m) }
func (l *link) Expire()                           { l.planner.WithdrawAll() }

// renumber drops a waiting part whose submission was never saved, and whose number is another's now.
func (l *link) renumber(part *wire.Part) {
	if e := l.planner.Part(part.Job); e != nil && e.Submitted != core.Time(part.Submitted) {
		l.planner.Withdraw(part.Job)
	}
}

// sendQuote need not wait for the disk, because a hold is checked again when it comes.
func (l *link) sendQuote(q *wire.Quote) {
	l.Advise(&wire.ToParent{Body: &wire.ToParent_Quote{Quote: q}})
}

// quoteLater returns a function that sends q with an estimate.
func (l *link) quoteLater(q *wire.Quote) func(start core.Time, reason string) {
	session := l.session
	return func(start core.Time, reason string) {
		q.Estimate, q.Reason = int64(start), reason
		l.adviseIn(session, &wire.ToParent{Body: &wire.ToParent_Quote{Quote: q}})
	}
}

// adviseIn sends an answer, unless another session has begun since the question. There its id
// could be that of another.
func (l *link) adviseIn(session uint64, answer *wire.ToParent) {
	if l.session == session {
		l.Advise(answer)
	}
}

func (l *link) JobNews(m *wire.JobNews) {
	l.dropOldPieces(m.OldPieces)
	l.lobby.Receive(core.ParentGroup, m)
}
