package parent

import (
	"slices"

	"tutti/internal/contract/core"
)

// To stand behind a rival is to be passed by all that ranks between the two. So it lasts only
// as long as the ranks that made the circle.

// A place is a part's rank in one of its cluster's surveys.
type place struct {
	survey uint64
	ahead  int32
}

// ranksBefore reports whether one survey is known to have had a workflow's part before another's.
func (l *link) ranksBefore(job, other uint64) bool {
	a, b := l.parts[job], l.parts[other]
	return a != nil && b != nil && a.place.survey != 0 && a.place.survey == b.place.survey && a.place.ahead < b.place.ahead
}

// A circle has been broken by having loser stand behind winner, until a time.
type circle struct {
	winner, loser uint64
	until         core.Time
}

// A circlePush is one of the pushes that made a circle.
type circlePush struct {
	pushed uint64
	by     rival
	circle *circle
}

// watchCircle takes workflows of which each was pushed by the next, and the last by the first.
func watchCircle(members []*workflow, winner, loser *workflow, until core.Time) {
	c := &circle{winner.id, loser.id, until}
	for i, w := range members {
		next := members[(i+1)%len(members)]
		if j := slices.IndexFunc(w.pushedBy, func(r rival) bool { return r.job == next.id && r.byRank }); j >= 0 {
			push := circlePush{w.id, w.pushedBy[j], c}
			w.circles, next.circles = withPush(w.circles, push), withPush(next.circles, push)
		}
	}
}

func withPush(pushes []circlePush, push circlePush) []circlePush {
	return append(pushes[max(0, len(pushes)+1-2*mostRivals):], push)
}

// reviewCircles follows a survey of one of w's parts. It ends the circles in which two ranks have changed places.
func (p *Parent) reviewCircles(w *workflow) {
	for _, push := range w.circles {
		c := push.circle
		if c.until <= p.env.Now() || !push.by.link.ranksBefore(push.pushed, push.by.job) {
			continue
		}
		c.until = 0
		if pushed := p.live[push.pushed]; pushed != nil {
			pushed.pushedBy = pushed.pushedBy.without(push.by.job)
		}
		if loser := p.live[c.loser]; loser != nil {
			loser.behind = loser.behind.without(c.winner)
			p.aim(loser)
		}
	}
	w.circles = slices.DeleteFunc(w.circles, func(push circlePush) bool { return push.circle.until <= p.env.Now() })
}
