package parent

import (
	"slices"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/lobby"
)

// A restored cluster, here or at a partner, may have forgotten pieces that still run. Its fence is saved here too, since their
// workflows could otherwise start again elsewhere, under a leader that has yet to hear that cluster.

// hearOfRestores takes what a child's news says of its own restore, or answers to the parent's.
func (p *Parent) hearOfRestores(l *link, news *wire.JobNews) {
	switch {
	case news.Remnant != nil:
		if a := p.search.find(l, news.Remnant.Job, news.Remnant.Attempt); a != nil {
			a.remnant = news.Remnant
			p.searchSoon()
		}
	case news.OldPieces != nil:
		for _, piece := range news.OldPieces {
			p.hearOldPiece(l, piece)
		}
		host{p}.Tell(l.cluster.Group, news)
	case news.Keys != nil:
		p.takeKeys(l, news.Keys)
	case news.Fenced != nil:
		p.setFence(l, *news.Fenced)
	}
}

// hearOldPiece passes over a guest's, whose home holds it apart in any case.
func (p *Parent) hearOldPiece(l *link, piece *wire.OldPiece) {
	w := p.live[piece.Job]
	if w == nil {
		return
	}
	if w.row.Attempt == piece.Attempt && (l.restoredAlone || l.cluster.Slurm != nil) {
		p.lobby.HoldAsRestored(w.id, l.cluster.Name+" has lost its record of it", false)
	}
	p.lobby.HearOldStart(w.id, piece.Attempt, piece.Report, !piece.Stopped)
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
		p.running.endAllGone()
		for _, id := range p.activeOn(l) { // Pieces may be waiting for those that it had forgotten.
			p.wake(p.live[id])
		}
	}
	p.env.Put(CounterKey, &p.counter)
}

// behindAClustersFence reports whether something of w, or of a task whose seat it has, may still be running where a restored cluster cannot see it.
func (g *registry) behindAClustersFence(w *workflow) bool {
	return len(g.counter.Fences) > 0 && !w.begun() && g.fencedOn(w.id, w.groups())
}

// holdIfForgotten stops and holds a workflow of which a restored cluster has forgotten a piece. Tutti's own say so if that had come to its end.
func (p *Parent) holdIfForgotten(w *workflow, l *link, runs []*wire.RunStatus) {
	if slices.ContainsFunc(runs, (*wire.RunStatus).GetUntold) {
		p.lobby.HoldAsRestored(w.id, l.cluster.Name+" no longer knows of it, and may have been restored from a backup", l.remote() || l.cluster.Slurm != nil)
	}
}

// fencedOn reports whether the fence of one of some clusters covers a job.
func (g *registry) fencedOn(job uint64, groups []int32) bool {
	return slices.ContainsFunc(g.counter.Fences, func(f *rows.ParentFence) bool { return job <= f.Last && slices.Contains(groups, f.Group) })
}

// forgetfulOf returns a ParentDying's, for a workflow that has just finished and remains on some groups.
func (r *runner) forgetfulOf(w *workflow, remains []int32) []int32 {
	if endedUnseen(w.forLobby()) && r.mayBeFoundOn(w.id, w.groups()) {
		return w.groups()
	}
	unseen := w.row.Attempt > 1
	if w.begun() {
		unseen = slices.ContainsFunc(w.runs(), func(run *wire.RunStatus) bool { return run == nil || run.Untold })
	}
	if !unseen && remains == nil {
		return nil
	}
	return w.groups()
}

// groups returns those of all the clusters that w may use.
func (w *workflow) groups() (groups []int32) {
	for _, pt := range w.ways() {
		groups = append(groups, pt.link.number())
	}
	return groups
}

func (p host) HadScript(id uint64) bool {
	job := p.stored(id)
	return job != nil && lobby.HasScript(job.Spec)
}

// Searches implements lobby.Host.
func (p host) Searches() bool {
	return slices.ContainsFunc(p.links, func(l *link) bool {
		return !l.remote() && (p.search.awaits(l) || p.fencedOn(0, []int32{l.number()}))
	})
}

// RestoredAlone implements lobby.Host.
func (p host) RestoredAlone() bool { return p.counter.RestoredAlone }
