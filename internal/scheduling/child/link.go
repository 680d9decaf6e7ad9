package child

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/lobby"
	"tutti/internal/scheduling/planner"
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

var parent = core.Peer{Group: core.ParentGroup}

// The link is the session with the parent. It passes each message on to the planner,
// the book or the lobby, and ends what rests on the parent once that has been gone too long.
type link struct {
	env     core.SchedulerEnv
	timers  *timers.Queue
	state   *rows.ChildState
	book    *book
	planner *planner.Planner
	lobby   *lobby.Lobby

	up      bool
	session uint64
	timer   timers.Timer
	// awaiting is pending while a new leader waits to be told of the parts in its queue.
	awaiting timers.Timer
	// partsSeen is when a part was last seen to wait.
	partsSeen core.Time
}

func (l *link) send(m *wire.ToParent) { l.env.Send(parent, toParent(m)) }

func toParent(m *wire.ToParent) *wire.Message {
	return &wire.Message{Body: &wire.Message_ToParent{ToParent: m}}
}

func (l *link) connected() {
	l.up = true
	l.session++
	// A parent that is back may not have reached the partners, which may have given up
	// meanwhile. So each hold keeps its deadline until the parent ends the doubt.
	l.book.doubtAll(core.Time(l.state.LinkLost).Add(core.LinkLease))
	l.saveLoss(0)
	l.send(&wire.ToParent{Body: &wire.ToParent_Inventory{Inventory: l.book.inventory()}})
	l.lobby.Connected(core.ParentGroup)
	l.planner.ParentConnected()
	l.timers.Set(&l.timer, l.env.Now().Add(rewatchWithin), l.planner.WithdrawUnmentioned)
}

// lost starts the countdown of the lease that committed holds live on.
func (l *link) lost(since core.Time) {
	l.up = false
	l.saveLoss(since)
	l.planner.ParentLost()
	l.timers.Set(&l.timer, since.Add(core.LinkLease), func() {
		l.book.expireAll("the cluster lost touch with the parent")
		l.planner.WithdrawAll()
	})
}

func (l *link) awaitParts() {
	if l.state.PartsWait {
		l.partsSeen = l.env.Now()
		l.timers.Set(&l.awaiting, l.partsSeen.Add(partsPatience), func() {})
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

func (l *link) receive(m *wire.ToChild) {
	switch body := m.GetBody().(type) {
	case *wire.ToChild_Watch:
		l.renumber(body.Watch.Part)
		l.planner.Watch(body.Watch.Part)
	case *wire.ToChild_Watched:
		l.timers.Stop(&l.awaiting)
		l.planner.WithdrawUnmentionedBookings()
	case *wire.ToChild_Aims:
		for _, aim := range body.Aims.Parts {
			l.planner.Aim(aim)
		}
	case *wire.ToChild_Withdraw:
		l.planner.Withdraw(body.Withdraw.Job)
	case *wire.ToChild_Rank:
		l.book.rank(body.Rank)
	case *wire.ToChild_Word:
		l.lobby.Receive(core.ParentGroup, body.Word)
	case *wire.ToChild_Ask:
		l.renumber(body.Ask.Part)
		l.planner.Ask(body.Ask)
	case *wire.ToChild_Decline:
		l.planner.Decline(body.Decline)
	case *wire.ToChild_Hold:
		l.answerHold(body.Hold)
	case *wire.ToChild_Commit:
		l.commit(body.Commit)
	case *wire.ToChild_Abort:
		l.book.abort(body.Abort)
	case *wire.ToChild_Settle:
		l.book.dropFallback(body.Settle.Job)
	case *wire.ToChild_Doubt:
		l.book.doubt(body.Doubt)
	case *wire.ToChild_Go:
		l.book.goAhead(body.Go)
	case *wire.ToChild_Extend:
		l.book.extend(body.Extend)
	case *wire.ToChild_Signal:
		l.book.signal(body.Signal)
	case *wire.ToChild_Release:
		l.release(body.Release)
	case *wire.ToChild_Forget:
		l.book.forget(body.Forget)
	}
}

// renumber drops a waiting part whose submission was never saved, and whose number is another's now.
func (l *link) renumber(part *wire.Part) {
	if e := l.planner.Part(part.Job); e != nil && e.Submitted != core.Time(part.Submitted) {
		l.planner.Withdraw(part.Job)
	}
}

// answerHold does not wait for the disk. The report that follows does.
func (l *link) answerHold(m *wire.Hold) {
	held := &wire.Held{Job: m.Part.Job, Attempt: m.Attempt, Revision: m.Revision, Ok: l.book.place(m)}
	l.env.Advise(parent, toParent(&wire.ToParent{Body: &wire.ToParent_Held{Held: held}}))
}

func (l *link) commit(m *wire.Commit) {
	if h := l.book.find(m.Job, m.Attempt); h != nil {
		l.book.commit(h, m)
	} else {
		l.reportUnknown(m.Job, m.Attempt, "its hold was lost before the commit")
	}
}

func (l *link) release(m *wire.Release) {
	if h := l.book.find(m.Job, m.Attempt); h != nil {
		l.book.keepFallback(h, m.Fallback)
		l.book.release(h, m.Outcome, "")
		if m.Hopeless {
			l.book.abandon(h)
		}
	} else {
		l.reportUnknown(m.Job, m.Attempt, "")
	}
	if m.Outcome != wire.Outcome_OUTCOME_KILLED_ALONE && m.Outcome != wire.Outcome_OUTCOME_FAILED {
		l.planner.Withdraw(m.Job)
	}
}

func (l *link) reportUnknown(job uint64, attempt uint32, reason string) {
	l.sendReport(&wire.Report{Job: job, Attempt: attempt, Phase: wire.Phase_PHASE_ENDED, Reason: reason})
}

func (l *link) sendReport(r *wire.Report) {
	l.send(&wire.ToParent{Body: &wire.ToParent_Report{Report: r}})
}

// sendQuote need not wait for the disk, because a hold is checked again when it comes.
func (l *link) sendQuote(q *wire.Quote) {
	l.env.Advise(parent, toParent(&wire.ToParent{Body: &wire.ToParent_Quote{Quote: q}}))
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
		l.env.Advise(parent, toParent(answer))
	}
}
