package parent

import (
	"slices"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// A restoration is what a cluster has said of having been restored without the parent. It has then forgotten every workflow.
type restoration uint8

const (
	unrestored restoration = iota
	// restoredAndFenced may have pieces on machines that it has yet to hear.
	restoredAndFenced
	restored
)

// hearOfRestores takes what a child's news says of its own restore, or answers to the parent's.
func (p *Parent) hearOfRestores(l *link, news *wire.JobNews) {
	switch {
	case news.Remnant != nil:
		p.takeRemnant(l, news.Remnant)
	case news.GetRestored():
		l.restoration = restoredAndFenced
	case news.Restored != nil || news.Fenced != nil && l.restoration == restoredAndFenced:
		l.restoration = restored
		host{p}.Resume()
	}
}

// behindAClustersFence reports whether w's script may still be running where a restored cluster cannot see it.
func (w *workflow) behindAClustersFence() bool {
	return jobspec.Restarts(w.row.Attempt, w.row.FalseStarts) > 0 && lobby.HasScript(w.asked) &&
		slices.ContainsFunc(w.ways(), func(pt *part) bool { return pt.link.restoration == restoredAndFenced })
}

// RestoredAlone implements lobby.Seeker.
func (p host) RestoredAlone() bool { return p.counter.RestoredAlone }
