package parent

import (
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

// An Observer hears of events that are gone by the time that Measure is called. It
// must not block. It may hear of one that a crash then undoes.
type Observer interface {
	// Agreed says how many rounds it took to decide a start, or a move.
	Agreed(rounds int)
	// Started gives the gap between a workflow's first and last starts, and how long
	// after T the last one came.
	Started(skew, late time.Duration)
	// GaveUp says that a decided start will not be kept.
	GaveUp()
}

// Observe sets the parent's one observer.
func (p *Parent) Observe(o Observer) { p.observer = o }

// Measure implements core.Measurer.
func (p *Parent) Measure(gauge core.Gauge) {
	gauge("jobs", float64(p.counts[tuttiv1.State_STATE_WAITING]), "queued")
	gauge("jobs", float64(p.counts[tuttiv1.State_STATE_PROMISED]), "promised")
	gauge("jobs", float64(p.counts[tuttiv1.State_STATE_RUNNING]), "running")
	for _, l := range p.links {
		if !p.partners.Gone(l.cluster.Group) {
			gauge.Flag("cluster_linked", l.open, l.cluster.Name)
		}
	}
}
