package fleet

import (
	"slices"

	"tutti/internal/contract/rows"
)

// A run takes all of its nodes at once, but one batch has no time to make and save a share for
// each of very many agents. So beyond the first slice they go into bundles, which are split one
// in each batch. A bundle is a share with no agent. It is saved, it keeps its nodes, and it counts
// as neither armed nor started. No order is ever sent for it.

func (f *Fleet) enrolBundle(r *Run, row *rows.FleetShare) *share {
	if len(r.bundles) == 0 {
		f.bundled = append(f.bundled, r)
	}
	b := &share{row: row, run: r}
	r.bundles = append(r.bundles, b)
	r.unarmed++
	r.unstarted++
	f.assign(b, b)
	f.count(b, true)
	return b
}

// splitBundles splits the first in line, if the batch has time.
func (f *Fleet) splitBundles() {
	if len(f.bundled) == 0 || !f.MayName() {
		return
	}
	r := f.bundled[0]
	b := r.bundles[0]
	r.bundles, f.bundled = r.bundles[1:], f.bundled[1:]
	r.unarmed--
	r.unstarted--
	f.count(b, false)
	f.env.Delete(b.key())
	for _, s := range slices.Clone(f.enrolEach(r, b.row.Nodes)) {
		f.catchUpShare(s)
	}
	if len(r.bundles) > 0 {
		f.bundled = append(f.bundled, r)
	} else {
		f.reviewAt(r, f.env.Now())
	}
}

// catchUpShare does for a share from a bundle what was done for the run's first ones.
// If it must be armed, that is left to a review.
func (f *Fleet) catchUpShare(s *share) {
	r := s.run
	if s.started { // Formats 1 to 4 gave a run its start as soon as its script had exited.
		s.started = false
		r.unstarted++
	}
	if r.Going && !r.inherited && s.agent.state == present {
		f.openWindow(s)
		f.setArmed(s, true)
	}
	if r.decided() || s.mayStart() {
		f.restore(s)
	}
}
