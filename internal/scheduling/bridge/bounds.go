package bridge

import (
	"slices"

	"tutti/internal/contract/core"
)

// bounds says how soon some jobs with no plan could fit on one board. A job that is at least as wide and as long as
// another, on the same nodes, fits no sooner. So few of a deep queue need a search.
type bounds []bound

type bound struct {
	*Job
	start core.Time
}

// of returns a time before which a job does not fit. That is zero if it would take one search too many.
func (known *bounds) of(j *Job, v *view, b *board) (start core.Time) {
	if j.Beyond {
		return 0 // Nothing says how many of its nodes are to be here.
	}
	for _, k := range *known {
		if k.start > start && k.Counted == nil && k.Size <= j.Size && k.Limit <= j.Limit && sameNodes(k.Usable, j.Usable) {
			start = k.start
		}
	}
	if start == 0 && len(*known) < 2*maxGuesses {
		start = b.within(j.Usable).earliest(v.needsOf(j), j.Limit)
		*known = append(*known, bound{j, start})
	}
	return start
}

// sameNodes is quick for jobs that ask alike, since those share a list.
func sameNodes(a, b []int32) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0] || slices.Equal(a, b))
}
