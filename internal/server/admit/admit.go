// Package admit shares a scheduler's attention fairly between users.
//
// Requests wait in one line for each user, and the lines take turns. When too much
// is waiting, the user with the most work loses a request, so a user who asks for
// little is neither delayed nor refused because of one who asks for a lot.
package admit

import (
	"context"
	"sync"
	"time"

	"tutti/internal/contract/core"
)

// Limits bounds a queue. Counts are of calls.
type Limits struct {
	// Running and PerUser bound the calls that have been taken and not released.
	Running, PerUser int
	// Floor calls of each user may run even when Running has been reached, so
	// that slow calls of a few users cannot shut out the rest.
	Floor int
	// Waiting bounds the calls that have not been taken.
	Waiting int
	// Line, if set, bounds one user's waiting requests. Where each takes long, a long
	// line would be served just as its callers gave up.
	Line int
	// Burst takes the place of Line until the queue is narrowed, and the first in line has
	// waited for Brief. A line of cheap calls that has stalled will soon be empty.
	Burst int
	Brief time.Duration
	// Patience is how long a request may wait for its first call to be taken.
	Patience time.Duration
}

// A Request is calls that are taken in order, and shed either whole or not at all.
type Request struct {
	// Context ends when nobody waits for the answer any more.
	Context context.Context
	// User is whose line the request joins.
	User  string
	Calls []*core.Call
	// Shed is called, at most once, instead of taking any call. It must not block.
	Shed func()

	arrived time.Time
	taken   int
}

// A line is one user's work. It exists while any is waiting or running.
type line struct {
	requests         []*Request
	waiting, running int
	// inTurn reports that the line is in Queue.turns.
	inTurn bool
}

// A Queue is safe for use by several goroutines.
type Queue struct {
	limits Limits
	wake   func()

	mu    sync.Mutex
	lines map[string]*line
	// turns holds every line with requests, and perhaps some that were emptied.
	turns            []*line
	waiting, running int
	// Running and PerUser count width times over, until wideUntil.
	width     int
	wideUntil time.Time
	narrowed  bool
}

// New returns a queue that calls wake, which must not block, whenever Take may
// have something more to give.
func New(limits Limits, wake func()) *Queue {
	return &Queue{limits: limits, wake: wake, lines: map[string]*line{}}
}

// Add queues a request, which has at least one call. It may shed that or others.
func (q *Queue) Add(r *Request) {
	q.mu.Lock()
	defer q.mu.Unlock()
	l := q.lines[r.User]
	if l == nil {
		l = &line{}
		q.lines[r.User] = l
	}
	if q.full(l) {
		r.Shed()
		return
	}
	if !l.inTurn {
		l.inTurn, q.turns = true, append(q.turns, l)
	}
	r.arrived = time.Now()
	l.requests = append(l.requests, r)
	q.count(r.User, len(r.Calls), 0)
	for q.waiting > q.limits.Waiting {
		if !q.shedBusiest(l) {
			break
		}
	}
	q.wake()
}

func (q *Queue) full(l *line) bool {
	if q.limits.Line == 0 || len(l.requests) < q.limits.Line {
		return false
	}
	return len(l.requests) >= q.limits.Burst || q.narrowed && time.Since(l.requests[0].arrived) >= q.limits.Brief
}

// Widen lets width times as many calls run, for a while in which they are known to be
// cheap. It replaces any earlier Widen or Narrow.
func (q *Queue) Widen(width int, while time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.width, q.wideUntil, q.narrowed = width, time.Now().Add(while), false
	if q.waiting > 0 {
		q.wake()
	}
}

// Narrow says that calls are costly, until the next Widen.
func (q *Queue) Narrow() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.wideUntil, q.narrowed = time.Time{}, true
}

// shedBusiest sheds the newest request of the user with the most work, and
// reports whether there was one. The newcomer's line loses ties.
func (q *Queue) shedBusiest(newcomer *line) bool {
	var busiest *line
	consider := func(l *line) {
		sheddable := len(l.requests) > 0 && l.requests[len(l.requests)-1].taken == 0
		if sheddable && (busiest == nil || l.waiting+l.running > busiest.waiting+busiest.running) {
			busiest = l
		}
	}
	consider(newcomer)
	for _, l := range q.turns {
		consider(l)
	}
	if busiest == nil {
		return false
	}
	last := len(busiest.requests) - 1
	r := busiest.requests[last]
	busiest.requests[last], busiest.requests = nil, busiest.requests[:last]
	q.count(r.User, -len(r.Calls), 0)
	r.Shed()
	return true
}

// Take appends at most limit calls to calls, one from each line in turn. Each
// must be released.
func (q *Queue) Take(calls []*core.Call, limit int) []*core.Call {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.turns) == 0 {
		return calls
	}
	now, width := time.Now(), 1
	if now.Before(q.wideUntil) {
		width = q.width
	}
	oldest := now.Add(-q.limits.Patience)
	for passed := 0; limit > 0 && passed < len(q.turns); {
		l := q.turns[0]
		q.turns = q.turns[1:]
		q.dropStale(l, oldest)
		l.inTurn = len(l.requests) > 0
		if !l.inTurn {
			continue
		}
		q.turns = append(q.turns, l)
		if l.running >= q.limits.Floor && (l.running >= width*q.limits.PerUser || q.running >= width*q.limits.Running) {
			passed++
			continue
		}
		r := l.requests[0]
		calls = append(calls, r.Calls[r.taken])
		r.taken++
		if r.taken == len(r.Calls) {
			l.requests[0], l.requests = nil, l.requests[1:]
		}
		q.count(r.User, -1, 1)
		passed, limit = 0, limit-1
	}
	if limit == 0 && q.waiting > 0 {
		q.wake()
	}
	return calls
}

// dropStale removes from the front of a line what has waited too long or was
// abandoned.
func (q *Queue) dropStale(l *line, oldest time.Time) {
	for len(l.requests) > 0 {
		r := l.requests[0]
		expired := r.taken == 0 && r.arrived.Before(oldest)
		if !expired && r.Context.Err() == nil {
			return
		}
		l.requests[0], l.requests = nil, l.requests[1:]
		q.count(r.User, r.taken-len(r.Calls), 0)
		if expired {
			r.Shed()
		}
	}
}

// Release says that one call that was taken from a user's line has finished.
func (q *Queue) Release(user string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.count(user, 0, -1)
	if q.waiting > 0 {
		q.wake()
	}
}

// Hold stands for Release when a call has been answered but its response has yet
// to be sent, which the result then says. The call keeps counting against its
// user. After allowance it stops counting against everyone, so that a client which
// reads slowly holds up nobody else.
func (q *Queue) Hold(user string, allowance time.Duration) (sent func()) {
	excuse := func(n int) {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.running -= n
		q.wake()
	}
	timer := time.AfterFunc(allowance, func() { excuse(1) })
	return func() {
		if !timer.Stop() {
			excuse(-1)
		}
		q.Release(user)
	}
}

func (q *Queue) count(user string, waiting, running int) {
	l := q.lines[user]
	l.waiting, l.running = l.waiting+waiting, l.running+running
	q.waiting, q.running = q.waiting+waiting, q.running+running
	if l.waiting == 0 && l.running == 0 {
		delete(q.lines, user)
	}
}
