package record

import (
	"cmp"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// An Expiry is a scheduler's removal of a finished job.
type Expiry struct {
	ID string  `json:"id"`
	At float64 `json:"at"`
	// NodeSeconds is what it had been charged.
	NodeSeconds float64 `json:"node_seconds"`
	// SiteAhead bounds how far site time had been put forward, if the site could not know the true time.
	SiteAhead float64 `json:"site_ahead,omitempty"`
}

// OrExpired takes the answer to a query. That a job has expired is an answer too, and has its final state.
func OrExpired(job *tuttiv1.Summary, err error) (*tuttiv1.Summary, error) {
	if gone := jobspec.ExpiredIn(err); gone != nil {
		return &tuttiv1.Summary{Id: gone.Id, State: gone.State}, nil
	}
	return job, err
}

// ownExpiry leaves out a host's of its guest, which has the id that it has at home.
func ownExpiry(w *wire.Witness) bool {
	return w.Kind == wire.Witness_KIND_JOB_EXPIRED && core.GroupOf(w.Job) == int(w.Group)
}

// nameExpired gives lines the final states of their expired jobs. Only its key tells whose such a job is, if its reply was lost.
func (b *Builder) nameExpired() {
	for _, w := range b.witnesses {
		if ownExpiry(w) {
			b.name(b.jobs[w.Key], w.Job)
		}
	}
	for _, job := range b.nameless {
		if j := b.numbered[job.Id]; j != nil {
			j.final = cmp.Or(j.final, StateWord(job.State))
		}
	}
}

func (f *finisher) expiries(seen []*wire.Witness) (lines []Expiry) {
	known := map[uint64]bool{}
	for _, w := range seen {
		if j := f.numbered[w.Job]; ownExpiry(w) && !known[w.Job] && (j == nil || j.tasks == nil) {
			known[w.Job], lines = true, append(lines, Expiry{ID: f.id(w.Job), At: f.seconds(core.Time(w.At)), NodeSeconds: w.NodeSeconds})
		}
	}
	return lines
}
