// Package uplink is a cluster's end of its link to the parent, whichever kind of scheduler the
// cluster has. It hands each message to that scheduler, and gives up the holds that the parent
// has been silent about for too long.
package uplink

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

var parent = core.Peer{Group: core.ParentGroup}

// A Link lasts for one leader's term, through any number of sessions.
type Link struct {
	// These take the messages of the same names. Only Tutti's own clusters have them.
	Reserve      func(*wire.Reserve)
	AllowEpilogs func(*wire.EpilogDebt)
	// Marks returns an inventory's, on the same clusters.
	Marks func() *wire.JobNews

	env    core.SchedulerEnv
	timers *timers.Queue
	queue  Queue
	book   Book

	// lostAt is when the last session ended, or zero during one. Lease runs from then.
	lostAt core.Time
	lease  timers.Timer
	tied   map[Attempt]*tie
}

// New returns a link that has no session. Lost must follow, once the saved holds have been tied.
func New(env core.SchedulerEnv, timers *timers.Queue, queue Queue, book Book) *Link {
	return &Link{env: env, timers: timers, queue: queue, book: book, lostAt: core.Never, tied: map[Attempt]*tie{}}
}

// Up reports whether there is a session.
func (l *Link) Up() bool { return l.lostAt == 0 }

// Connected opens a session with the inventory.
func (l *Link) Connected() {
	l.timers.Stop(&l.lease)
	// A parent that is back may not have reached the partners, which may have given up
	// meanwhile. So each hold keeps its deadline until the parent ends the doubt.
	l.doubtAll(l.lostAt.Add(core.LinkLease))
	l.lostAt = 0
	l.sendInventory(0)
}

func (l *Link) sendInventory(answers uint64) {
	inventory := &wire.Inventory{Reports: l.book.Inventory(), Answers: answers}
	inventory.RestoredAlone, inventory.Fenced = l.queue.Restored()
	if l.Marks != nil {
		inventory.Marks = l.Marks()
	}
	for _, r := range inventory.Reports {
		l.addDoubt(r)
	}
	l.Send(&wire.ToParent{Body: &wire.ToParent_Inventory{Inventory: inventory}})
}

// Lost starts the countdown of the lease that holds live on. The caller saves since, so that
// a new leader can go on with the count.
func (l *Link) Lost(since core.Time) {
	l.lostAt = since
	end := since.Add(core.LinkLease)
	l.timers.Set(&l.lease, end, func() { l.expire(end) })
}

// LeaseEnd returns when that lease runs out, or zero during a session.
func (l *Link) LeaseEnd() core.Time {
	if l.Up() {
		return 0
	}
	return l.lostAt.Add(core.LinkLease)
}

// Requeued is called when the cluster has queued a part by itself. If the lease has run out already, that begins another.
func (l *Link) Requeued() {
	if !l.Up() && !l.lease.Pending() {
		l.timers.Set(&l.lease, l.env.Now().Add(core.LinkLease), l.queue.Expire)
	}
}

// Send sends a message once all that has been changed so far is saved.
func (l *Link) Send(m *wire.ToParent) { l.env.Send(parent, wrap(m)) }

// Advise is Send with no wait for the disk.
func (l *Link) Advise(m *wire.ToParent) { l.env.Advise(parent, wrap(m)) }

// Report sends the state of a hold.
func (l *Link) Report(r *wire.Report) {
	l.Send(&wire.ToParent{Body: &wire.ToParent_Report{Report: r}})
}

func wrap(m *wire.ToParent) *wire.Message {
	return &wire.Message{Body: &wire.Message_ToParent{ToParent: m}}
}
