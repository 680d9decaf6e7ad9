package uplink

import (
	"cmp"
	"maps"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// An Attempt names a hold.
type Attempt struct {
	Job    uint64
	Number uint32
}

// Compare orders attempts by job, and then by number.
func (a Attempt) Compare(b Attempt) int {
	return cmp.Or(cmp.Compare(a.Job, b.Job), cmp.Compare(a.Number, b.Number))
}

// A tie is a hold that lives on news from the parent.
type tie struct {
	giveUp func(reason string)
	// doubt fires at until, if that is set.
	doubt timers.Timer
	until core.Time
}

// Tie has a new hold given up if the parent, or a partner's cluster, stays out of reach.
func (l *Link) Tie(a Attempt, giveUp func(reason string)) { l.tied[a] = &tie{giveUp: giveUp} }

// Untie is for a hold that has ended, or has had go. From then on its pieces' leases do this work.
func (l *Link) Untie(a Attempt) {
	if t := l.tied[a]; t != nil {
		l.timers.Stop(&t.doubt)
		delete(l.tied, a)
	}
}

// doubt has a hold given up at a time, or not at all if that is zero.
func (l *Link) doubt(a Attempt, until core.Time) {
	t := l.tied[a]
	if t == nil {
		return
	}
	t.until = until
	if until == 0 {
		l.timers.Stop(&t.doubt)
	} else {
		l.timers.Set(&t.doubt, until, func() { t.giveUp("a partner's cluster was out of reach for too long") })
	}
}

// doubtAll gives a deadline to each hold that lacks one.
func (l *Link) doubtAll(until core.Time) {
	for _, a := range l.tiedInOrder() {
		if l.tied[a].until == 0 {
			l.doubt(a, until)
		}
	}
}

func (l *Link) addDoubt(r *wire.Report) {
	if t := l.tied[Attempt{r.Job, r.Attempt}]; t != nil {
		r.Doubt = int64(t.until)
	}
}

// expire ends the lease. Each hold is given up by a timer of its own, so that very many may take several batches.
func (l *Link) expire(at core.Time) {
	for _, a := range l.tiedInOrder() {
		t := l.tied[a]
		t.until = at
		l.timers.Set(&t.doubt, at, func() { t.giveUp("the cluster lost touch with the parent") })
	}
	l.timers.Set(&l.lease, at, l.queue.Expire)
}

func (l *Link) tiedInOrder() []Attempt { return slices.SortedFunc(maps.Keys(l.tied), Attempt.Compare) }
