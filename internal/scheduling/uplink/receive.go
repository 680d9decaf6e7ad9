package uplink

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A Queue has the parts that wait. Its methods take the messages of the same names.
type Queue interface {
	Watch(part *wire.Part)
	Watched()
	Withdraw(job uint64)
	Aims(m *wire.Aims)
	Ask(m *wire.Ask)
	AskEstimates(m *wire.AskEstimates)
	Decline(m *wire.Decline)
	JobNews(m *wire.JobNews)
	// Restored returns what an inventory says of that.
	Restored() (alone, fenced bool)
	// Expire follows the end of the link's lease, once the holds have been given up.
	Expire()
}

// A Book has the holds. Its methods take the messages of the same names, and those with a
// result report whether there is such a hold.
type Book interface {
	Hold(m *wire.Hold)
	Commit(m *wire.Commit) (found bool)
	Abort(m *wire.Abort)
	Retime(m *wire.Retime)
	Settle(job uint64)
	Rank(m *wire.Rank)
	Go(m *wire.Go)
	Extend(m *wire.Extend)
	Signal(m *wire.SignalPart)
	Release(m *wire.Release) (found bool)
	Forget(m *wire.Forget)
	Standby(m *wire.Standby)
	Partners(m *wire.Partners)
	Places(m *wire.Places)
	Cues(m *wire.Cues)
	Prolong(m *wire.Prolong)
	Visit(m *wire.Visit)
	Copy(m *wire.CopyOrder)
	// Describe fills in a remnant that has only its job and attempt.
	Describe(remnant *wire.Remnant)
	// Inventory describes every hold, in a fixed order.
	Inventory() []*wire.Report
}

// Receive takes a message from the parent.
func (l *Link) Receive(m *wire.ToChild) {
	switch body := m.GetBody().(type) {
	case *wire.ToChild_Watch:
		l.queue.Watch(body.Watch.Part)
	case *wire.ToChild_Reserve:
		if l.Reserve != nil {
			l.Reserve(body.Reserve)
		}
	case *wire.ToChild_AllowEpilogs:
		if l.AllowEpilogs != nil {
			l.AllowEpilogs(body.AllowEpilogs)
		}
	case *wire.ToChild_Watched:
		l.queue.Watched()
	case *wire.ToChild_Withdraw:
		l.queue.Withdraw(body.Withdraw.Job)
	case *wire.ToChild_Aims:
		l.queue.Aims(body.Aims)
	case *wire.ToChild_Ask:
		l.queue.Ask(body.Ask)
	case *wire.ToChild_AskEstimates:
		l.queue.AskEstimates(body.AskEstimates)
	case *wire.ToChild_Decline:
		l.queue.Decline(body.Decline)
	case *wire.ToChild_JobNews:
		l.jobNews(body.JobNews)
	case *wire.ToChild_Hold:
		l.book.Hold(body.Hold)
	case *wire.ToChild_Commit:
		if !l.book.Commit(body.Commit) {
			l.reportMissing(body.Commit.Job, body.Commit.Attempt, "its hold was lost before the commit")
		}
	case *wire.ToChild_Abort:
		l.book.Abort(body.Abort)
	case *wire.ToChild_Retime:
		l.book.Retime(body.Retime)
	case *wire.ToChild_Settle:
		l.book.Settle(body.Settle.Job)
	case *wire.ToChild_Rank:
		l.book.Rank(body.Rank)
	case *wire.ToChild_Doubt:
		l.doubt(Attempt{body.Doubt.Job, body.Doubt.Attempt}, core.Time(body.Doubt.Until))
	case *wire.ToChild_Go:
		l.keepKey(body.Go.Key)
		l.book.Go(body.Go)
	case *wire.ToChild_Extend:
		l.book.Extend(body.Extend)
	case *wire.ToChild_Signal:
		l.book.Signal(body.Signal)
	case *wire.ToChild_Release:
		if !l.book.Release(body.Release) {
			l.reportForgotten(body.Release.Job, body.Release.Attempt)
		}
	case *wire.ToChild_Forget:
		l.keepEnd(body.Forget)
		l.book.Forget(body.Forget)
	case *wire.ToChild_Standby:
		l.book.Standby(body.Standby)
	case *wire.ToChild_Visit:
		l.book.Visit(body.Visit)
	case *wire.ToChild_Copy:
		l.book.Copy(body.Copy)
	case *wire.ToChild_Recount:
		l.sendInventory(body.Recount.Id)
	case *wire.ToChild_Partners:
		l.book.Partners(body.Partners)
	case *wire.ToChild_Places:
		l.book.Places(body.Places)
	case *wire.ToChild_Prolong:
		l.book.Prolong(body.Prolong)
	case *wire.ToChild_Cues:
		l.book.Cues(body.Cues)
	}
}

func (l *Link) reportMissing(job uint64, attempt uint32, reason string) {
	l.Report(&wire.Report{Job: job, Attempt: attempt, Phase: wire.Phase_PHASE_ENDED, Reason: reason})
}
