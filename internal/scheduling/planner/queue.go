package planner

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/plan"
)

// A Queue has the ordinary jobs that may start, and the parts that are not yet armed.
type Queue struct {
	// Tree ranks the entries, and has their owners' usage.
	Tree *fairshare.Tree[*Entry]

	cluster *site.Cluster
	planner *Planner
	index   index
	quotas  quotas
	// begins has the entries' timers. Very many may be due together, so they delay no others.
	begins timers.Queue
	// started is set once there is a clock. A follower loads its queue before that.
	started bool
	version uint64
	// expected has the nodes of each class that are up or only absent. It and up are nil until those are known.
	expected, up []int32
	// margins is by class, and nil if none has any.
	margins []Margins
}

// Start says that the planner may now read the time.
func (q *Queue) Start() { q.started = true }

// Version counts every change that could alter a reserved start.
func (q *Queue) Version() uint64 { return q.version }

// Own gives a described entry its owner and its margins. It must come before Add.
func (q *Queue) Own(e *Entry, account, user string) {
	e.family, e.Owner = q.index.familyOf(e.Needs, e.Borrows, q.planner.lots), q.Tree.Member(account, user)
	for i, classes := range e.family.byNeed {
		e.Needs[i].Classes = classes
	}
	q.allow(e)
}

// Add queues an entry. It asks for no pass.
func (q *Queue) Add(e *Entry) {
	q.seat(e)
	e.Kind = e.kindInLine()
	e.Enqueue()
	q.version++
	e.Since = q.version
	q.offer(e)
	q.weighDeferral(e)
}

// Remove takes out a queued entry that has not been started.
func (q *Queue) Remove(e *Entry) {
	before := q.version
	q.planner.ReplanFor(e)
	q.planner.spareLongPass(e, before)
	e.Dequeue()
	q.quotas.unseat(e)
	q.retract(e)
	q.stopNearing(e)
}

// partsLead is how much sooner a part is a contender. Its start must be agreed before it comes, or a tight gap is lost.
const partsLead = 10 * time.Second

// offer makes a queued entry a contender, from its begin time on.
func (q *Queue) offer(e *Entry) {
	p, begin := q.planner, core.Time(e.NotBefore)
	if e.part != nil && !e.part.spec.AtOnce {
		begin = begin.Add(-partsLead)
	}
	q.index.unfile(e)
	if e.capped() {
		q.index.fileOther(e, plan.Never)
		return
	}
	if begin <= 0 || q.started && begin <= p.env.Now() {
		q.index.fileContender(e)
		if due := core.Time(e.NotBefore); due > 0 && due > p.env.Now() {
			q.begins.Set(&e.begin, due, func() { p.ReplanFor(e) })
		}
		return
	}
	q.index.fileOther(e, e.NotBefore)
	if e.part != nil {
		for _, notice := range []int64{int64(p.beginHorizon()), e.part.reach} {
			if turn := core.Time(e.NotBefore - notice); notice > 0 && turn > p.env.Now() {
				begin = min(begin, turn)
			}
		}
	}
	q.begins.Set(&e.begin, begin, func() {
		q.offer(e)
		p.ReplanFor(e)
	})
}

// NextBegin returns when Age next has an entry to make a contender. Until then a pass that
// comes to the entry still starts it, so none is overtaken meanwhile.
func (q *Queue) NextBegin() core.Time { return q.begins.Next() }

// retract undoes offer.
func (q *Queue) retract(e *Entry) {
	q.begins.Stop(&e.begin)
	q.index.unfile(e)
}
