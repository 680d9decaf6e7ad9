// Package transfers decides when a workflow's files are copied, and keeps both ends of each copy going. It is part of
// the parent, and saves nothing of a transfer: a new leader is given them all again, and the ends find what is done.
//
// The invariants:
//  1. Both ends of a running transfer are sent its order once in core.CopyPeriod, if they can be. They stop by themselves without it.
//  2. Only a report with the token that this leader drew finishes a transfer.
//  3. No two transfers of one user's results from one cluster write the same path at once, or out of their order.
//  4. A transfer that gets nowhere moves to other machines, and then fails. Only inputs wait for an end that no machine answers for.
package transfers

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

const (
	// Patience is how long a transfer is tried for while it gets nowhere. Each has leastTry all the same.
	Patience = 30 * time.Minute
	leastTry = 30 * time.Second
	// It moves after firstMove of that, and then after twice as long each time. It makes mostLocalMoves for machines' own troubles.
	firstMove      = time.Minute
	mostLocalMoves = 3
	// A directory service that is away looks like a missing account. So another machine looks after each lookupGap, for lookupPatience.
	lookupGap, lookupPatience = 3 * time.Second, 10 * time.Minute
	mostEnded                 = 4096
	// rateMemory is about how far back a rate looks.
	rateMemory = 5 * time.Second
)

// An End is a folder on a cluster. Its script has only what a wire.CopyOrder needs.
type End struct {
	Cluster string
	Script  *tuttiv1.Script
}

// A Transfer copies one piece's inputs or results.
type Transfer struct {
	// ID must be the same under every leader.
	ID      uint64
	User    string
	Results bool
	// Home has the folder of submission, and Far the piece's.
	Home, Far End
	// Job is the workflow's id, and Array its array's or zero.
	Job, Array uint64
	// Paths are clean. So are Outputs, which are the piece's stage_out in the transfer of its inputs.
	Paths, Outputs []string
	// Fetch marks results that their owner has asked for again.
	Fetch     bool
	Submitted core.Time
	// Changed is called after each report, and once it has finished.
	Changed func()
	// Unrun, if it is set, reports whether a job has finished with no results to bring from the far cluster.
	Unrun func(job uint64) bool
	// Stopped, if it is set, reports whether a job may have run there, and will neither write nor copy again by itself.
	Stopped func(job uint64) bool

	// Report is the latest, or nil. Rate is in bytes a second.
	Report *wire.CopyReport
	Rate   float64

	owner   *owner
	dropped bool
	// added is by its owner's clock.
	added time.Duration
	// The rest is set once it runs.
	token                      string
	unrun, stopped             []uint64
	note                       string
	earlier                    []string
	began, progressed, movedAt core.Time
	moves                      uint32
	// The home's end last answered at reportedAt, and the other at farAt.
	reportedAt, farAt core.Time
	repeat            timers.Timer
	// ownerlessAt is when its owner could first not be looked up, or zero if the ends have heard each other since. Lookups counts the moves for that.
	ownerlessAt core.Time
	lookups     uint32
}

// Running reports whether it has had its turn, and has not finished.
func (t *Transfer) Running() bool { return t.token != "" && !t.dropped }

// Connected reports whether its ends are known to hear each other.
func (t *Transfer) Connected(now core.Time) bool {
	return t.Report.GetConnected() && now.Sub(t.reportedAt) < 3*core.CopyPeriod
}

// AwaitsOwner reports whether its last try failed because a machine could not look its owner up.
func (t *Transfer) AwaitsOwner() bool { return t.Running() && t.ownerlessAt != 0 }

// A Sender drops an order for a cluster that is out of reach, and returns an error for one that will never be reached.
type Sender func(cluster string, order *wire.CopyOrder) (sent bool, _ error)

// A Queue has all of a parent's transfers.
type Queue struct {
	env     core.SchedulerEnv
	timers  *timers.Queue
	send    Sender
	routes  map[routeName]*route
	byToken map[string]*Transfer
}

// New does not use env. The caller runs the timers.
func New(env core.SchedulerEnv, queue *timers.Queue, send Sender) *Queue {
	return &Queue{env: env, timers: queue, send: send, routes: map[routeName]*route{}, byToken: map[string]*Transfer{}}
}

func (q *Queue) begin(t *Transfer) {
	t.began, t.progressed = q.env.Now(), q.env.Now()
	q.drawToken(t)
	q.keepGoing(t)
}

// drawToken leaves any ends that have the old one to stop by themselves, and to keep their partial files.
func (q *Queue) drawToken(t *Transfer) {
	var secret []byte
	for range 2 {
		secret = binary.BigEndian.AppendUint64(secret, q.env.Random())
	}
	delete(q.byToken, t.token)
	t.token, t.movedAt = fmt.Sprintf("%x", secret), q.env.Now()
	q.byToken[t.token] = t
}

func (q *Queue) move(t *Transfer) {
	t.moves++
	q.drawToken(t)
}

// isHopeless counts the time that a transfer has waited behind its owner's stuck ones, but not that behind other users'.
func (t *Transfer) isHopeless(now core.Time) bool {
	o := t.owner
	return now.Sub(t.progressed) >= Patience || t.Results && o.clock(now)-max(o.progressed, t.added) >= Patience && now.Sub(t.began) >= leastTry
}

func (q *Queue) keepGoing(t *Transfer) {
	now := q.env.Now()
	if !t.Results && now.Sub(min(t.reportedAt, t.farAt)) >= core.CopyLease {
		t.progressed = now
	}
	if now.Sub(max(t.progressed, t.movedAt)) >= firstMove<<min(t.moves, 4) {
		q.move(t)
	}
	err := q.order(t, false)
	if err == nil && t.isHopeless(now) {
		err = fmt.Errorf("nothing has arrived for %.0f minutes", Patience.Minutes())
	}
	if err != nil {
		q.finish(t, &wire.CopyReport{Finished: true, Trouble: err.Error()})
		return
	}
	q.timers.Set(&t.repeat, now.Add(core.CopyPeriod), func() { q.keepGoing(t) })
	if !t.Connected(now) {
		t.Rate = 0
		t.Changed()
	}
}

func (q *Queue) order(t *Transfer, stop bool) error {
	home := &wire.CopyOrder{
		Token: t.token, Id: t.ID, Results: t.Results, Owner: t.User, Paths: t.Paths, Stop: stop,
		Job: t.Job, Array: t.Array, Outputs: t.Outputs, Fetch: t.Fetch, Moves: t.moves + t.lookups,
	}
	far := proto.CloneOf(home)
	home.Home, home.Sends, home.Script = true, !t.Results, t.Home.Script
	far.Sends, far.Script, far.Earlier, far.Unrun, far.Stopped = t.Results, t.Far.Script, t.earlier, t.unrun, t.stopped
	home.Submitted = int64(t.Submitted)
	sent, err := q.send(t.Far.Cluster, far)
	if sent || stop { // An end that waits for the other keeps calling the schedulers.
		_, err = q.send(t.Home.Cluster, home)
	}
	return err
}

// Hear takes a cluster's report. The far end can only show that it is there, or refuse.
func (q *Queue) Hear(cluster string, report *wire.CopyReport) {
	t, now := q.byToken[report.GetToken()], q.env.Now()
	if t == nil || cluster != t.Home.Cluster && cluster != t.Far.Cluster {
		return
	}
	switch far := report.Far || cluster != t.Home.Cluster; {
	case far && (!report.Finished || report.Trouble == ""):
		t.farAt = now
		return
	case report.NoOwner && now.Sub(cmp.Or(t.ownerlessAt, now)) < lookupPatience:
		if t.ownerlessAt = cmp.Or(t.ownerlessAt, now); now.Sub(t.movedAt) >= lookupGap {
			t.lookups++
			q.drawToken(t)
		}
		return
	case report.Finished && report.Local && !report.NoOwner && t.moves < mostLocalMoves:
		q.move(t)
		q.keepGoing(t)
		return
	case report.Finished && t.findEnded(report):
		t.note = cmp.Or(t.note, report.Note) // The next try finds those files moved.
		q.drawToken(t)
		q.keepGoing(t)
		return
	case report.Finished:
		t.owner.progressed = t.owner.clock(now)
		q.finish(t, report)
		return
	}
	gain, gap := report.Done-t.Report.GetDone(), now.Sub(t.reportedAt)
	if gain > 0 || report.Steps > t.Report.GetSteps() {
		t.progressed, t.owner.progressed = now, t.owner.clock(now)
	}
	if gain >= 0 && gap > 0 && t.Connected(now) {
		weight := min(gap.Seconds()/rateMemory.Seconds(), 1)
		if t.Rate == 0 {
			weight = 1
		}
		t.Rate += weight * (float64(gain)/gap.Seconds() - t.Rate)
	}
	if t.Report, t.reportedAt = report, now; report.Connected {
		t.ownerlessAt = 0
	}
	t.Changed()
}

// findEnded reports whether the far end has allowed for jobs that it need not have, and is yet to be told so.
func (t *Transfer) findEnded(report *wire.CopyReport) bool {
	known := len(t.unrun) + len(t.stopped)
	t.unrun = addEnded(addEnded(t.unrun, report.Others, t.Unrun), report.Writers, t.Unrun)
	t.stopped = addEnded(t.stopped, report.Writers, t.Stopped)
	return len(t.unrun)+len(t.stopped) > known
}

func addEnded(known, jobs []uint64, ended func(uint64) bool) []uint64 {
	for _, job := range jobs[:min(len(jobs), mostEnded)] {
		if ended != nil && len(known) < mostEnded && ended(job) && !slices.Contains(known, job) {
			known = append(known, job)
		}
	}
	return known
}

func (q *Queue) finish(t *Transfer, report *wire.CopyReport) {
	report.Note = cmp.Or(t.note, report.Note)
	if t.Report, t.Rate = report, 0; report.Trouble == "" && !t.Results {
		q.remember(t)
	}
	q.Drop(t)
	t.Changed()
}

// Drop ends a transfer for good, unless it has finished.
func (q *Queue) Drop(t *Transfer) {
	if t.Running() {
		_ = q.order(t, true) // An end that misses it stops soon anyway.
		q.timers.Stop(&t.repeat)
		delete(q.byToken, t.token)
	}
	if !t.dropped {
		t.dropped = true
		q.leave(t)
	}
}
