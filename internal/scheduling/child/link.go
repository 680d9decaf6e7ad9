package child

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
)

// rewatchWithin is how long waiting parts keep their reserved starts for a new
// session to mention them. Dropping them at once would hand the nodes that have
// drained for a wide part to lower jobs.
const rewatchWithin = 5 * time.Second

var parent = core.Peer{Group: core.ParentGroup}

// link is the state of the session with the parent.
type link struct {
	up      bool
	session uint64
	timer   timers.Timer
}

func (c *Child) send(m *wire.ToParent) { c.env.Send(parent, toParent(m)) }

func toParent(m *wire.ToParent) *wire.Message {
	return &wire.Message{Body: &wire.Message_ToParent{ToParent: m}}
}

func (c *Child) parentConnected() {
	c.link.up = true
	c.fleet.SetLinked(true)
	c.link.session++
	// A parent that is back may not have reached the partners, which may have given up
	// meanwhile. So each hold keeps its deadline until the parent ends the doubt.
	for _, h := range slices.Concat(c.booked, c.armed) {
		if h.doubtUntil == 0 && !h.row.Going {
			c.setDoubt(h, core.Time(c.state.LinkLost).Add(core.LinkLease))
		}
	}
	c.state.LinkLost = 0
	c.saveState()
	inventory := &wire.Inventory{}
	for _, h := range slices.SortedFunc(maps.Values(c.holds), func(a, b *hold) int { return cmp.Compare(a.key(), b.key()) }) {
		inventory.Reports = append(inventory.Reports, h.describe())
	}
	c.send(&wire.ToParent{Body: &wire.ToParent_Inventory{Inventory: inventory}})
	c.lobby.Connected(core.ParentGroup)
	// Nudges may have been lost with the last session.
	for _, h := range c.booked {
		c.become(h.part, watching)
	}
	c.replan()
	c.after(&c.link.timer, rewatchWithin, func() { c.dropPartsBefore(c.link.session) })
}

// parentLost starts the countdown of the lease that committed holds live on.
func (c *Child) parentLost(since core.Time) {
	c.link.up = false
	c.fleet.SetLinked(false)
	c.state.LinkLost = int64(since)
	c.saveState()
	for _, pt := range c.asks {
		c.become(pt, ripe)
	}
	c.dropAnsweredAsks()
	c.timers.Set(&c.link.timer, since.Add(core.LinkLease), func() {
		for _, h := range slices.Concat(c.booked, c.armed) {
			c.expire(h, "the cluster lost touch with the parent")
		}
		c.dropPartsBefore(c.link.session + 1)
	})
}

func (c *Child) doubt(m *wire.Doubt) {
	if h := c.holds[attemptID{m.Job, m.Attempt}]; h != nil && !h.row.Released {
		c.setDoubt(h, core.Time(m.Until))
	}
}

// setDoubt has a hold given up at a time, or not at all if that is zero.
func (c *Child) setDoubt(h *hold, until core.Time) {
	if h.doubtUntil = until; until == 0 {
		c.timers.Stop(&h.doubt)
		return
	}
	c.timers.Set(&h.doubt, h.doubtUntil, func() { c.expire(h, "a partner's cluster was out of reach for too long") })
}

// expire gives a hold up for want of news. Once it has had go, its leases see to that.
func (c *Child) expire(h *hold, reason string) {
	if !h.row.Going {
		c.release(h, wire.Outcome_OUTCOME_NOT_STARTED, reason)
	}
}

// dropPartsBefore forgets the waiting parts that only older sessions mentioned.
func (c *Child) dropPartsBefore(session uint64) {
	for _, job := range slices.Sorted(maps.Keys(c.parts)) {
		if c.parts[job].session < session {
			c.withdraw(job)
		}
	}
}

func (c *Child) fromParent(m *wire.ToChild) {
	switch body := m.GetBody().(type) {
	case *wire.ToChild_Watch:
		c.watch(body.Watch.Part)
	case *wire.ToChild_Withdraw:
		c.withdraw(body.Withdraw.Job)
	case *wire.ToChild_Rank:
		c.rank(body.Rank)
	case *wire.ToChild_Word:
		c.lobby.Receive(core.ParentGroup, body.Word)
	case *wire.ToChild_Ask:
		c.ask(body.Ask)
	case *wire.ToChild_Decline:
		c.decline(body.Decline)
	case *wire.ToChild_Hold:
		c.answerHold(body.Hold)
	case *wire.ToChild_Commit:
		c.commit(body.Commit)
	case *wire.ToChild_Abort:
		c.abort(body.Abort)
	case *wire.ToChild_Doubt:
		c.doubt(body.Doubt)
	case *wire.ToChild_Go:
		c.goAhead(body.Go)
	case *wire.ToChild_Extend:
		c.extend(body.Extend)
	case *wire.ToChild_Release:
		m := body.Release
		if h := c.holds[attemptID{m.Job, m.Attempt}]; h != nil {
			c.release(h, m.Outcome, "")
		} else {
			c.reportUnknown(m.Job, m.Attempt, "")
		}
		c.withdraw(m.Job)
	case *wire.ToChild_Forget:
		c.forget(body.Forget)
	}
}

// answerHold waits for the disk only in a move. If a crash loses an attempt's first hold,
// its Commit is never acknowledged, so nobody has been promised it. But the partners
// of a lost move would already have let go of the start that was promised.
func (c *Child) answerHold(m *wire.Hold) {
	send := c.env.Advise
	if c.holds[attemptID{m.Part.Job, m.Attempt}] != nil {
		send = c.env.Send
	}
	held := &wire.Held{Job: m.Part.Job, Attempt: m.Attempt, Revision: m.Revision, Ok: c.placeHold(m)}
	send(parent, toParent(&wire.ToParent{Body: &wire.ToParent_Held{Held: held}}))
}

// report has the parent told of a hold's state at the end of this batch.
func (c *Child) report(h *hold) {
	if !h.unreported {
		h.unreported = true
		c.reports = append(c.reports, h)
	}
}

func (c *Child) sendReports() {
	for _, h := range c.reports {
		if h.unreported {
			h.unreported = false
			c.sendReport(h.describe())
		}
	}
	clear(c.reports)
	c.reports = c.reports[:0]
}

func (c *Child) reportUnknown(job uint64, attempt uint32, reason string) {
	c.sendReport(&wire.Report{Job: job, Attempt: attempt, Phase: wire.Phase_PHASE_ENDED, Reason: reason})
}

func (c *Child) sendReport(r *wire.Report) {
	c.send(&wire.ToParent{Body: &wire.ToParent_Report{Report: r}})
}

func (h *hold) describe() *wire.Report {
	row := h.row
	r := &wire.Report{
		Job: h.id.job, Attempt: h.id.attempt, Reason: row.Reason, Doubt: int64(h.doubtUntil),
		Revision: row.Committed.GetRevision(), Tentative: row.Tentative.GetRevision(),
	}
	switch {
	case row.Ended:
		r.Phase = wire.Phase_PHASE_ENDED
	case row.Going:
		r.Phase = wire.Phase_PHASE_GOING
	case row.Armed && !row.Released && !slices.ContainsFunc(h.runs, func(run *fleet.Run) bool { return !run.Ready }):
		r.Phase = wire.Phase_PHASE_READY
	case row.Committed != nil:
		r.Phase = wire.Phase_PHASE_COMMITTED
	}
	for _, run := range h.runs {
		r.Pieces = append(r.Pieces, run.Status)
	}
	return r
}
