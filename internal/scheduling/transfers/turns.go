package transfers

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/jobspec"
)

// So many transfers run at once in each direction between the site and one cluster, and so many of them are one user's.
// A user's next may pass lookAhead others that must wait.
const mostOnRoute, mostOfUser, lookAhead = 32, 8, 64

type routeName struct {
	cluster string
	results bool
}

// A route has the transfers in one direction, to or from one cluster. Its users take turns.
type route struct {
	byUser map[string]*owner
	// line has the users that may be able to begin one.
	line    []*owner
	running int
	next    timers.Timer
}

// An owner has one user's transfers on a route.
type owner struct {
	route            *route
	waiting, running []*Transfer
	// count leaves out those that have been dropped, which stay in waiting until they are met.
	count  int
	inLine bool
	// Its clock runs only while some are running: it was at ran when the first of those began, at since.
	ran   time.Duration
	since core.Time
	// progressed is when any last got somewhere, by that clock.
	progressed time.Duration
}

func (o *owner) clock(now core.Time) time.Duration {
	if len(o.running) == 0 {
		return o.ran
	}
	return o.ran + now.Sub(o.since)
}

func (o *owner) setRunning(now core.Time, running []*Transfer) {
	o.ran, o.since, o.running = o.clock(now), now, running
}

// Add has a transfer begin in its turn.
func (q *Queue) Add(t *Transfer) {
	name := routeName{t.Far.Cluster, t.Results}
	if q.routes[name] == nil {
		q.routes[name] = &route{byUser: map[string]*owner{}}
	}
	r := q.routes[name]
	if r.byUser[t.User] == nil {
		r.byUser[t.User] = &owner{route: r}
	}
	t.owner = r.byUser[t.User]
	t.added, t.owner.waiting = t.owner.clock(q.env.Now()), append(t.owner.waiting, t)
	t.owner.count++
	q.lineUp(t.owner)
}

func (q *Queue) leave(t *Transfer) {
	o := t.owner
	if i := slices.Index(o.running, t); i >= 0 {
		o.setRunning(q.env.Now(), slices.Delete(o.running, i, i+1))
		o.route.running--
	}
	if o.count--; o.count == 0 {
		delete(o.route.byUser, t.User)
	}
	q.lineUp(o)
}

func (q *Queue) lineUp(o *owner) {
	r := o.route
	if !o.inLine {
		o.inLine, r.line = true, append(r.line, o)
	}
	if !r.next.Pending() {
		q.timers.Set(&r.next, q.env.Now(), func() { q.giveTurns(r) })
	}
}

func (q *Queue) giveTurns(r *route) {
	for r.running < mostOnRoute && len(r.line) > 0 {
		o := r.line[0]
		r.line, o.inLine = r.line[1:], false
		if t := q.takeNext(o); t != nil {
			r.running++
			o.setRunning(q.env.Now(), append(o.running, t))
			o.inLine, r.line = true, append(r.line, o)
			q.begin(t)
		}
	}
}

// takeNext returns the first of a user's transfers that need not wait for another, or nil.
func (q *Queue) takeNext(o *owner) *Transfer {
	for i := 0; i < min(len(o.waiting), lookAhead) && len(o.running) < mostOfUser; {
		t := o.waiting[i]
		if !t.dropped && q.mustWait(t, o.waiting[:i]) {
			i++
			continue
		}
		copy(o.waiting[1:], o.waiting[:i])
		if o.waiting[0], o.waiting = nil, o.waiting[1:]; !t.dropped {
			return t
		}
	}
	return nil
}

// mustWait keeps the third invariant. It also lets one of an ensemble's members go first, so that the rest find their
// bytes at the cluster. It notes where they may.
func (q *Queue) mustWait(t *Transfer, ahead []*Transfer) bool {
	if t.Results {
		meets := func(other *Transfer) bool {
			return other.Home.Script.Dir == t.Home.Script.Dir && slices.ContainsFunc(t.Paths, func(a string) bool {
				return slices.ContainsFunc(other.Paths, func(b string) bool { return jobspec.Overlap(a, b) })
			})
		}
		return slices.ContainsFunc(t.owner.running, meets) || slices.ContainsFunc(ahead, meets)
	}
	var unsent []string
	t.earlier, unsent = q.recall(t)
	return slices.ContainsFunc(t.owner.running, func(other *Transfer) bool {
		return slices.ContainsFunc(unsent, func(a string) bool { return slices.Contains(other.Paths, a) })
	})
}
