package hosting

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// backlogAfter is how long an order waits before others may pass it.
const backlogAfter = 50 * time.Millisecond

// A line has a partner's orders that wait. They are taken as they came, unless there is a backlog. Then those about
// attempts go first, and users take turns. Even so:
//  1. One guest's orders stay in order.
//  2. So do those of one user's that are not pressing.
//  3. An order that is no user's passes no other.
type line struct {
	// all may still have some that were taken out of turn, and so may the lanes.
	all            []*waiting
	pressing, rest rota
	byGuest        map[guestKey][]*waiting
	count, weight  int
	// oldestNext alternates, so that no order waits for ever.
	oldestNext bool
}

// A guestKey names one by its id at home, which is zero for an order about many.
type guestKey struct {
	link *link
	job  uint64
}

type waiting struct {
	order  *wire.Order
	guest  guestKey
	user   string
	came   core.Time
	weight int
	taken  bool
}

// A rota has a lane for each user.
type rota struct {
	lanes map[string][]*waiting
	users []string
}

func (r *rota) add(w *waiting) {
	if r.lanes == nil {
		r.lanes = map[string][]*waiting{}
	}
	if r.lanes[w.user] == nil {
		r.users = append(r.users, w.user)
	}
	r.lanes[w.user] = append(untaken(r.lanes[w.user]), w)
}

// next returns the first order of the user whose turn it is, or nil.
func (r *rota) next() *waiting {
	for len(r.users) > 0 {
		user := r.users[0]
		r.users = r.users[1:]
		if lane := untaken(r.lanes[user]); len(lane) > 0 {
			r.lanes[user], r.users = lane, append(r.users, user)
			return lane[0]
		}
		delete(r.lanes, user)
	}
	return nil
}

// untaken returns a list from its first order that still waits.
func untaken(list []*waiting) []*waiting {
	if i := slices.IndexFunc(list, func(w *waiting) bool { return !w.taken }); i >= 0 {
		return list[i:]
	}
	return nil
}

func (ln *line) add(w *waiting, pressing bool) {
	ln.all, ln.count, ln.weight = append(ln.all, w), ln.count+1, ln.weight+w.weight
	if pressing {
		ln.pressing.add(w)
	} else if w.user != "" {
		ln.rest.add(w)
	}
	if ln.byGuest == nil {
		ln.byGuest = map[guestKey][]*waiting{}
	}
	if w.guest.job != 0 {
		ln.byGuest[w.guest] = append(ln.byGuest[w.guest], w)
	}
}

// take removes the order whose turn it is, from a line that has some.
func (ln *line) take(now core.Time) (_ *wire.Order, weight int) {
	w := ln.next(now)
	if own := ln.byGuest[w.guest]; len(own) > 1 {
		w, ln.byGuest[w.guest] = own[0], own[1:]
	} else {
		delete(ln.byGuest, w.guest)
	}
	order := w.order
	w.taken, w.order = true, nil
	ln.all, ln.count, ln.weight = untaken(ln.all), ln.count-1, ln.weight-w.weight
	return order, w.weight
}

func (ln *line) next(now core.Time) *waiting {
	oldest := ln.all[0]
	if now.Sub(oldest.came) < backlogAfter {
		return oldest
	}
	if w := ln.pressing.next(); w != nil {
		return w
	}
	if ln.oldestNext = !ln.oldestNext; ln.oldestNext {
		if w := ln.rest.next(); w != nil {
			return w
		}
	}
	return oldest
}
