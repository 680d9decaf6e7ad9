package parent

import (
	"cmp"
	"slices"
	"time"

	"tutti/internal/contract/core"
)

// Workflows that rank in a circle, such as two in opposite orders on two clusters, would push
// each other's joint starts for ever. The oldest of such a circle wins: the one that pushed it
// is planned behind it on every cluster. All of a circle have one priority, and none stands
// behind a younger one, so this order has no circles of its own.

const (
	// rivalMemory is how long it is remembered that one workflow pushed another, or stands behind it.
	rivalMemory = 10 * time.Minute
	// mostRivals bounds what a workflow remembers, and mostSearched the search for a circle.
	mostRivals   = 16
	mostSearched = 64
)

// A rival is another waiting workflow, and the cluster on which the two met.
type rival struct {
	job   uint64
	link  *link
	until core.Time
	// byRank is set if it pushed because it ranked first there, and not because another circle was broken.
	byRank bool
}

type rivals []rival

func (rs rivals) with(r rival) rivals {
	rs = append(rs.without(r.job), r)
	return rs[max(0, len(rs)-mostRivals):]
}

func (rs rivals) without(job uint64) rivals {
	return slices.DeleteFunc(rs, func(r rival) bool { return r.job == job })
}

// current drops the rivals that have been forgotten, or no longer wait.
func (p *Parent) current(rs rivals) rivals {
	return slices.DeleteFunc(rs, func(r rival) bool {
		w := p.live[r.job]
		return r.until <= p.env.Now() || w == nil || w.decided()
	})
}

// leadersOf lists the workflows that w stands behind.
func (p *Parent) leadersOf(w *workflow) (jobs []uint64) {
	w.behind = slices.DeleteFunc(p.current(w.behind), func(r rival) bool { return p.live[r.job].spec.Priority != w.spec.Priority })
	for _, r := range w.behind {
		jobs = append(jobs, r.job)
	}
	return jobs
}

// noteRivals takes the workflows that have pushed w from its joint start on a part's cluster.
func (p *Parent) noteRivals(w *workflow, pt *part, jobs []uint64) {
	until, news := p.env.Now().Add(rivalMemory), false
	for _, job := range jobs {
		// Giving way to a leader is the order itself.
		if !slices.Contains(pt.aim.behind, job) {
			news = news || !slices.ContainsFunc(w.pushedBy, func(r rival) bool { return r.job == job && r.until > p.env.Now() })
			w.pushedBy = w.pushedBy.with(rival{job, pt.link, until, pt.link.ranksBefore(job, w.id)})
		}
	}
	if !news {
		return
	}
	// One push may close several, and those that are left would bring no more news.
	for circle := p.circleThrough(w); circle != nil; circle = p.circleThrough(w) {
		p.breakCircle(circle, until)
	}
}

// breakCircle has the workflow that pushed the oldest stand behind it until a time, and forgets that push.
func (p *Parent) breakCircle(circle []*workflow, until core.Time) {
	oldest := slices.Index(circle, slices.MinFunc(circle, func(a, b *workflow) int { return cmp.Compare(a.id, b.id) }))
	winner, loser := circle[oldest], circle[(oldest+1)%len(circle)]
	loser.behind = loser.behind.with(rival{job: winner.id, until: until})
	watchCircle(circle, winner, loser, until)
	// The openings that the loser narrowed are void, and the next survey will have the right ones.
	i := slices.IndexFunc(winner.pushedBy, func(r rival) bool { return r.job == loser.id })
	winner.pushedBy[i].link.parts[winner.id].openings = openings{edges: []int64{0}, expires: p.env.Now().Add(quoteLife)}
	winner.pushedBy = slices.Delete(winner.pushedBy, i, i+1)
	p.aim(winner)
	p.aim(loser)
}

// circleThrough returns workflows, from w on, of which each was pushed by the next and the
// last by w. It is nil if none is found.
func (p *Parent) circleThrough(w *workflow) []*workflow {
	seen := map[uint64]bool{}
	var search func(path []*workflow) []*workflow
	search = func(path []*workflow) []*workflow {
		last := path[len(path)-1]
		last.pushedBy = p.current(last.pushedBy)
		for _, r := range last.pushedBy {
			if r.job == w.id {
				return path
			}
			if seen[r.job] || len(seen) == mostSearched || p.live[r.job].spec.Priority != w.spec.Priority {
				continue
			}
			seen[r.job] = true
			if circle := search(append(path, p.live[r.job])); circle != nil {
				return circle
			}
		}
		return nil
	}
	return search([]*workflow{w})
}
