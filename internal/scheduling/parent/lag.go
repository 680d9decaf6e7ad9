package parent

import (
	"time"

	"connectrpc.com/connect/v2"

	"tutti/internal/contract/core"
)

// A child whose commits are slow keeps its link, but its news is late. mostLag is how late that may
// be, if a start or an end is still to be known within the 5 s that news may take.
const mostLag = 3500 * time.Millisecond

func (l *link) peer() core.Peer { return core.Peer{Group: l.cluster.Group} }

// lags reports whether a child may be holding back news that an answer must not be without.
func (p *Parent) lags(l *link) bool {
	heard := p.env.LastHeard(l.peer())
	return l.open && heard != 0 && p.env.Now().Sub(heard) > mostLag
}

func (l *link) slowToSave() string {
	return "cluster " + l.cluster.Name + " is too slow to save its news"
}

// checkLag returns an error if a job has a laggard.
func (p *Parent) checkLag(id uint64) error {
	if l := p.laggard(id); l != nil {
		return connect.NewError(connect.CodeUnavailable, l.slowToSave())
	}
	return nil
}

// laggard returns such a child on which a workflow, or one of an array's tasks, may have started or ended, or nil.
func (p *Parent) laggard(id uint64) *link {
	for _, l := range p.links {
		if !p.lags(l) {
			continue
		}
		for _, job := range append([]uint64{id}, p.lobby.Underway(id)...) {
			if w := p.live[job]; w != nil && w.decided() && l.parts[job] != nil {
				return l
			}
		}
	}
	return nil
}

// Saves that take under noticeableSave have no bearing on a start.
const noticeableSave = core.StartDeadline / 16

// saveTime returns how long a go would take to be saved by the parent and then by w's slowest cluster, and which of those takes longer.
func (g *registry) saveTime(w *workflow) (both time.Duration, slowest string) {
	own, longest, slowest := g.env.SaveTime(core.ParentGroup), time.Duration(0), "the parent scheduler"
	for _, pt := range w.parts {
		if save := g.env.SaveTime(pt.link.cluster.Group); save > longest {
			if longest = save; save > own {
				slowest = "cluster " + pt.link.cluster.Name
			}
		}
	}
	return own + longest, slowest
}

// goesTooLate reports whether a go might reach some of w's agents after their windows have closed, while others would start.
func (g *registry) goesTooLate(w *workflow) bool {
	save, _ := g.saveTime(w)
	return save > noticeableSave && g.env.Now().Add(save+noticeableSave) >= w.start().Add(core.StartDeadline)
}

// leadForSaves returns how far ahead w's start must be on slow disks. The order to arm, the word that it is ready and the go
// each wait for a save. More than core.ArmAhead would not help, since nothing is armed sooner.
func (g *registry) leadForSaves(w *workflow) time.Duration {
	if save, _ := g.saveTime(w); 4*save > core.StartDeadline/2 {
		return core.ArmAhead
	}
	return 0
}
