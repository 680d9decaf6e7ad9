package parent

import (
	"slices"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A restored cluster, here or at a partner, may have forgotten pieces that still run. Its fence is saved here too, since their
// workflows could otherwise start again elsewhere, under a leader that has yet to hear that cluster.

// hearOfRestores takes what a child's news says of its own restore, or answers to the parent's.
func (p *Parent) hearOfRestores(l *link, news *wire.JobNews) {
	if news.Remnant != nil {
		p.takeRemnant(l, news.Remnant)
	} else if news.Fenced != nil {
		p.setFence(l, false)
	}
}

func (p *Parent) setFence(l *link, stands bool) {
	isIts := func(f *rows.ParentFence) bool { return f.Group == l.number() }
	if !stands && !slices.ContainsFunc(p.counter.Fences, isIts) {
		return
	}
	p.counter.Fences = slices.DeleteFunc(p.counter.Fences, isIts)
	if stands {
		p.counter.Fences = append(p.counter.Fences, &rows.ParentFence{Group: l.number(), Last: p.lastID()})
	} else {
		host{p}.Resume()
	}
	p.env.Put(CounterKey, &p.counter)
}

// behindAClustersFence reports whether w's script may still be running where a restored cluster cannot see it.
func (g *registry) behindAClustersFence(w *workflow) bool {
	covers := func(f *rows.ParentFence) bool {
		return w.id <= f.Last && slices.ContainsFunc(w.ways(), func(pt *part) bool { return pt.link.number() == f.Group })
	}
	return slices.ContainsFunc(g.counter.Fences, covers) && jobspec.Restarts(w.row.Attempt, w.row.FalseStarts) > 0 && g.lobby.Scripted(w.id)
}

// RestoredAlone implements lobby.Seeker.
func (p host) RestoredAlone() bool { return p.counter.RestoredAlone }
